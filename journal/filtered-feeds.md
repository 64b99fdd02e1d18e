# Filtered feeds for keepers

## The problem

[At full size](faults-at-full-size.md#the-fifth-question), seed 90117 of `random` collapsed at second 30, when its first instances went to the store. We took it that very many were stored, and that the keepers would have to be faster.

**Very few were.** About 70 of its rules with a trigger have no deadline, and nearly all their instances are decided within a second. In the simulator, at 400 nodes and 100,000 events a second, eight were stored in 30 s. At full size that would be about five a second.

- The first of them alone opened 693 links and 1,392 feeds. A cluster with over four hubs began a group with 8 shares, whose 16 keepers are on 8 nodes, so soon there were 2,748 links.
- Each of the 348 members fed **all** keys of each index that any row read, twice over.
- Each new owner's cursor began somewhere else, so every member was asked for its feeds again. With one share that cursor began 30 s back.
- So did each owner that restarted, or that asked again after a slow member had been left out. Starved machines cause many of both.

The cluster stayed slow after the load for another reason: the drivers then poll `status`, and counting the waits took 80% of the monitors. That is not part of this entry.

## Options

| option | why not |
| --- | --- |
| keep a few old instances in the heap for longer | it only moves the cliff, and holds back all journals |
| one share, with all keys | two keepers would each look up over a million keys a second |
| each owner keeps its own rows, and asks the hubs | no new link at all. But it is a new kind of stored cursor, and hubs tell of a member that is closed or out of step only roughly |
| keepers ask members about their rows, as ordinary obligations | no new frame, but about 100 bytes of every member's heap for each row. Instances with no deadline pile up, so the cliff would come back within an hour or so |
| **keepers send members a filter** | chosen. It takes at most 2 MiB, and lets more keys pass as it fills, so it has no cliff |

Only the last was built.

## The design

- **A filter is a set of cells**, the first 24 bits of keys. A member withholds the keys of other cells, from the feeds of indexes and of states. It lasts for one session, and a member that has none sends everything.
- **A row's past is searched only once its cell is in force.** Each member must have confirmed the change, and been looked up through the epoch in which it did. The answers of one that takes over a second are thrown away, and it is asked again behind the change. That patience doubles, or a slow member would never get further.
- **Nothing is stored.** A keeper that starts makes the filter from its rows, so those of earlier releases get one too. Later, the keys that pass pay for making it again.
- **A keeper asks for all keys when that is cheaper**: when new cells times members exceed the keys. Dense workloads then run as before, with prefixes and remembered keys. In a cluster with over four hubs it has the group divided into 8 instead, so every group can begin with one share.
- **A new feed joins the streams where they are.**
- **A feed whose owner has gone stays in its streams for 34 s**, and notes each member's last match or gap. Its successor passes over the silence after that.

## Results

Each figure is from one run. These are simulated, with the first 60 s of seed 90117 at 400 nodes, 5,000 rules and 100,000 events a second, and are for traffic between nodes in seconds 46 to 60. Their verdicts were not checked.

| | stored instances | links | messages a second | kB a second | keys fed a second |
| --- | --- | --- | --- | --- | --- |
| before | 8 | 2,748 | 20,000 to 26,000 | 1,570 to 2,030 | 58,000 to 88,000 |
| one share, and filters | 8 | 693 | 2,700 to 4,400 | 160 to 290 | 0 |
| and joining the streams, with a rule that leaves about as many open as full size would | 231 | 693 | 2,700 to 4,600 | 160 to 330 | under 5 |

Two fresh seeds had 200 nodes, 4 hubs and 50,000 events a second, and each stored under ten instances. They ran before states were filtered and before the passing over of silence. All verdicts were right, with equal checksums.

| seconds 45 to 55 | kB a second between nodes, in each 5 s | keys fed | worst delay of the run |
| --- | --- | --- | --- |
| 88211, before; after | 285 and 801; 202 and 154 | 2,045,325; 0 | 827 ms; 673 |
| 88212, before; after | 413 and 2,865; 87 and 106 | 1,868,013; 0 | 1,348 ms; 671 |

**At full size the first version lessened the cliff, and the workload still did not finish.** Handshakes took 4.4 cores where they had taken 9.7. But members still spent 17% of their time reading keys for feeds. That run also had 82 changes of leader, from another change that was on trial.
So we starved the simulator: 100 nodes, of which a fifth stall for 4 s in every 12. In seconds 30 to 70, with all verdicts right:

| | keys that members read for keepers | feeds asked |
| --- | --- | --- |
| before | 17,107,765 | 27,612 |
| the first version | 2,142,716 | 15,555 |
| with the passing over of silence | 812,222 | 1,487 |

On real processes, 16 nodes at 30,000 events a second gave 2,543,256 right verdicts, and their bytes stayed level across second 30.

## What went wrong on the way

- A new feed first got a stream of its own, at the same epoch as the old one. When the two merged, the old one was cancelled, so every member was still asked again.
- A filter could first cost 524,288 keys before it had to pay. A dense workload of ten nodes then kept it for a minute, and sent 2.5 times the bytes of the heap's path, where 1.5 are allowed. The allowance is now 4,096.
- States were first left unfiltered. With one share, that would have given two nodes what eight had had.
- A keeper looked at all its members in each step, which was three quarters of the durable path's time. It now passes over those that owe an answer. That gain was not measured.
- Seven guards were removed one at a time, and the first tests noticed four. Two more needed tests of their own: answers that wait at the keeper behind a test of a field, and a member that has yet to confirm the last filter. The seventh forgets the remembered keys, which no verdict rests on.

## What is left

- **At full size the workload still does not finish.** With the last version, at `019ed263`, 96 of about 102 million verdicts had come after 150 s. Handshakes took 9.5 cores from second 34 on. Late in the run nodes spent 55% of their time in the durable path, on work for each row and member, and routers 42% answering batches. We did not find out whether the overload had had the group divided.
- A large cluster whose group is dense from the start now gives its first run of rows to two keepers, and sends their cells to all members, before the group is divided. That was tested with 20 nodes only.
- An overload that stores over 50,000 to 100,000 keys in a short time still divides such a group for good, with all the links of 16 keepers.
- A filtering keeper remembers no keys, so it asks the hubs about every new row. Slow members are therefore left out more often: 583 times in the starved run, against 171.
- A keeper still trades packets with every member, and advances a frontier for each owner and member. With thousands of members that will be too much for one thread.
