# late-match-forgotten: an owner counted a match without knowing that it was late

An owner must know of a [late event](late-event.md) before any verdict counts it. There were two ways round that, and each gave a false `met` in the simulator. A model that tested the two cores at 00813cf4 also saw the second on a real cluster, with a chain.

**A successor.** Found by reading, by the model that made the first fix. An owner stored a late match and failed over, while that match's node was away and the hub restarted too. The list of late events was only in memory. It showed on both cores, for the rules of nodes and of hubs, and across a switch of cores.

Whatever stores instances now stores the list with them: the checkpoints of the default core's nodes and of both cores' hubs, and the new core's state store. A successor could instead have waited to hear from each node, but then an absent node would delay verdicts that do not need it.

**A node that answers for others.** Found by reading, by the model that fixed the first. A node told its peers only of its own late events. But the keeper of a share (new core) and the first node of a chain (default core) pass on what others have answered, and that could overtake the hub's news.

Such a node now tells everybody's late events to the peers that it answers in that way. To tell them to every peer would send each late event once for each pair of nodes.

**Test.** In `LateMatchesTest`: `aSuccessorKnowsThatAStoredMatchWasLateWhileItsNodeIsAway`, `aStoreKeepsTheLateEventsOfHundredsOfCommits` and `aNodeThatPassesOnAMatchSaysThatItWasLate`.

**Cost.**

- Version 13 of checkpoints, 3 of hubs' checkpoints and 5 of the state store. What level 6 stored has no list until its owner has heard from the nodes again.
- A checkpoint that has instances has the whole list, of up to about 16,000 events. The store gets only the news, and the whole list once in 256 such commits.
- Keepers and the first nodes of chains send each late event once more to each owner that asks them.
