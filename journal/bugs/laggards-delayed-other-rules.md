# A group's laggards delayed rules that did not need them

An owner's batch at a hub mixes rows about groups with rows about single nodes, and has one common epoch. When more than 16 members of a group lagged, [that epoch waited for them](../many-laggards.md), even at an idle hub. This broke D7.
Members that got on and stayed late also passed for an overload, in which every silent node counted as moving. So the common epoch waited for silent nodes for as long as the others lagged.

The table gives the open instances of a rule about one healthy node, after 35 s of one instance in each epoch. The simulated cluster had 60 nodes.

| the group's members | before | after |
| --- | --- | --- |
| 20 are silent | 2 | not run |
| 18 lag by 2 s | 22 | 2 |
| 18 lag by 0.5 s, and 20 are silent for the last 25 s | 252, and growing | 2 |

## The fix

- A hub names up to 8,192 late nodes in all its open batches together, and at least 16 in each. The number is an estimate of what is cheap, and was not tuned. With 512 open batches or more, nothing changes.
- In an overload, a node that has got no further for 10 s is silent, whatever the others do.

`ManyLaggardsTest` and `LaggardsTest` check them.

## Still open

At a hub with hundreds of open batches, more than 16 lagging members still delay the other rows of those batches by their lag, and silent ones do so for up to 10 s.
A coverage that could name early nodes as well as late ones would cure that. It needs a new format, and was not tried.

`ManyLaggardsTest.norDoMore` shows it, as **many-laggards**. With 16 laggards the same case is on time.
