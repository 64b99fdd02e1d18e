# One account of the heap

A model did this work, by reading. No process was seen to die of the sums below.

## The problem

`HeapShare` said that a process's shares add up. They did for a node in a large heap, and for nothing else.

| Process | All its limits together | Why |
| --- | --- | --- |
| A hub whose searches move to lanes | 142% | Its own router, its lanes and its global rules each had the 27% for instances |
| One that holds a journal and three partitions, and leads only the journal | 110% | The node's monitor had the room of the seats that follow, whose pending sets are in the heap too |
| A node with 256 MiB | 114% | Three journals keep 60 MiB of [buffers](bugs/u9-the-buffers-of-storage-had-no-share.md), where their share is 13 |

## The choice

| Option | |
| --- | --- |
| Fixed smaller shares at a hub | A router that is [short of room for fed keys](a-router-that-is-behind.md) makes a backlog much dearer, and mostly only one of the three needs any. Not built |
| **Each has what the others leave** | Chosen. `HubRooms` hears what each router and the global rules take. Global rules always have 4% of the heap, a router has an eighth of its room, and routers together can take back half |
| Smaller buffers in a small heap | The log's files would be under 100 kB, and 10 MiB of them do not go with the files. Not built |
| **Take the buffers off the heap before it is divided** | Chosen. With 256 MiB and three journals the other shares are a quarter smaller. From 1,200 MiB nothing changes |

A process with both kinds of replica divides its monitors' rooms by its seats.

`HeapAccountTest` adds up the limits that the parts are really given, for heaps from 256 MiB and every choice of what a process leads. They stay under the whole, though a node's come to about 95%, which would leave the collector little.

## What it leaves out

These are limits, and each part counts its own bytes by estimate. The sum also lacks:

- [the judgement of one large instance](an-instance-that-outgrows-the-heap.md#the-room), which borrows the other shares;
- the buffers of a session, up to about 4 MiB for each peer that does not read;
- the caches of keys of lanes that a hub used before its last two layouts, at up to 2.5% for each layout;
- the copies of a state's keys while all of a process's seats write or read a checkpoint at once.

## A global rule that outgrows the room

Rules of `on epoch` took turns while their facts did not fit together, but one always ran, however large. A window of days, or a long silence of one of its nodes, would end the hub's process and then each successor's.

A rule whose facts exceed the whole room now stops reading, gives what verdicts it can, forgets its facts and asks again from its oldest instance. So a backlog is read in spans. If that instance has stayed open, the rule waits, for 1 s at first and up to two minutes, and `status` names it. A larger heap lets it go on. No rule is stopped below 16 MiB. We had that floor at 256 KiB, and five cases of `HeavyGroupsTest` failed, which want a rule of several MB judged in a simulated heap of 4 MiB.

To ask only up to a horizon would waste no reading. But a reader that is complete up to its horizon looks complete, and a retired rule's instances end `undecided` on that sign. Stopping needs no such care, but for one thing: a stopped rule must not take its batch's later coverage, nor be written to a checkpoint.

**The cost.** A rule that needed between a quarter and about two thirds of the heap used to run, and now waits. That quarter is divided among the partitions that the process leads. It holds journals back meanwhile. A rule of `on start` [may take more](an-instance-that-outgrows-the-heap.md).

## Matches for an owner that does not read

A router kept them without limit, and uncounted. They now count as part of their batch. If the router is full, and a batch has had no credit for 2 s, it is handed back, and the members find the matches again. In `HubLimitsTest` the hub then peaks at 6.3 MB and rests at 3.7, which is the session's buffers.

The first try handed a batch back as soon as it lacked credit. Its 100 instances then had no verdict 30 s after the owner's return. We infer that each new search of the past overran the credit again before any coverage was told.

## The resident memory that rose for an hour

[A quiet node](the-last-check-before-0-3-0.md) grew outside its heap from 342 to 594 MiB. The stores of a process share one cache of 320 MiB, to which their write buffers are charged, and it gives nothing back until it is full. Each native object in `storage.state` is closed where it is made.

We had one store take 14 million pairs of rows of 100 bytes in 200 s, and delete each 300,000 later, beside a heap of a fixed size and with the processes' settings of the allocator. Its anonymous resident memory began at 117 MiB and reached 455 within 1.5 million pairs. It then stayed between 456 and 481 to the end.

So a store grows by about 360 MiB and stops, and the quiet node's 252 lie within that. It gets there more slowly since it writes less. This does not rule out a leak outside the store.
