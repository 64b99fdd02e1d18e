# A hub whose members lag

## The problem

A batch's coverage is one epoch, and a list of the nodes that are behind it. That lets instances go on that do not need an absent node. It was made for a few such nodes.
On full machines, half of a group of 348 is behind the rest at any time. Each open batch then named about 160 nodes, was answered again whenever one of them moved, and had its list worked out in every round. A [run at full size](faults-at-full-size.md) stopped for good in that way.

## Options

| option | why or why not |
| --- | --- |
| name at most a few nodes, whatever they do | instances that do not need an absent site would wait until it was back |
| let the whole group's epoch wait for its laggards | a group is shared by all batches of a round, so a thin flow would wait for nodes that it never asked |
| a budget of time for lists, spent on the oldest batches | a list that has been told is repeated with each later match, so bytes would still grow |
| **each batch names at most 16 moving nodes, and all silent ones** | chosen. Its common epoch waits for the other moving ones. A node is silent after a second without progress |

A coverage may always understate, so no verdict can change. The price is that a batch with more than 16 moving laggards delays its other rows until they have caught up.
An attack showed [that price to be too high](bugs/laggards-delayed-other-rules.md), so a hub with few open batches now names more.

## Silent nodes were dear too

Our first version sorted each batch's list. In the simulator, with 400 nodes at a tenth of the rate and 151 of them paused for 3 s, that took 80% of the hubs' time, and a second of the pause took 50 s to simulate, against 6 for a healthy one.
`LateList` gathers them in an array by node instead, and shares the entries that have not changed. Both kinds of list now count as work.

Two more costs of the same kind went. Each batch put every member's gap into a tree of its own, even a gap outside its window, such as the time before the cluster began: that was 6% of all samples of a healthy simulated run.
And a close looked each member up in the list of late ones by a scan.

## In an overload, silence means nothing

The next run at full size still spent 70% of a hub's time on these lists. A starved node is silent for seconds, so it passed for absent and was named; and a node that has been named stays in the list until it has caught up.
Now, when more than 16 members of a group get further and stay late, the hub takes all nodes for moving during the next ten seconds. Nodes that fall silent together, as a site does, never get further, so they are still named after a second.
