# Pipelining appends

**Problem.** A verdict [waits for two commits](bugs/a-successor-of-another-build-replaced-a-verdict.md#the-second-commit-came-back), which across sites took up the margin of five epochs. With 40 ms for a round trip, the least for both is 80 ms. They took 128.

**Cause.** Found by reading. A leader sent a follower one append at a time. So an entry first waited for the reply to the one before, and each commit took between one and two round trips.

## The second commit stays

Let a verdict be served, one disk then be lost, and a new build take over that reads the entry otherwise. It can notice only if a surviving disk holds something that the old build made of that entry. So two disks must hold that before the verdict is served.
In one round trip, either the leader has applied the entry before it sends it, or a follower applies it before it replies. To stop every process for an upgrade does not help: a kill comes before a follower has applied its last entry.

| option | why or why not |
| --- | --- |
| the leader applies first | a deposed leader must rebuild its state, or keep a second one, with its own shelves and archive |
| a follower applies and saves its checksum before it replies | the third seat can win an election without that file. The barrier and the votes would have to carry it, and each reply would wait for an apply and a second sync |
| the owner sends a checksum of the verdicts that it means | the log rightly drops some, as after a fence. A new build could not tell that from its own misreading, and would refuse a sound tail |
| **keep both commits, and make each take one round trip** | chosen, and the only one that was built. What is durable before a verdict is served does not change |

## The window

A follower syncs once for each append. So a fixed window would undo the batching that a slow disk or a starved process needs. `AppendWindow` holds one append, and as many more as the follower can save while they travel: the distance, divided by what the last append took beyond it.
The distance is the shortest round trip of a pulse, which waits for no disk. Within a site the window is therefore one, as before, whatever the load.

**Safety.** Each append names the entry before it, so a follower refuses one that overtakes another. Replies are taken in order. After any that is not a success, those still on their way are ignored, which is as if they were lost. A reply confirms the lead only to those who had asked before its own append was sent.

## Results

`CommitDelayBenchmark` proposes about 50 commands a second, with calls of 40 ms, and times each until it may be served. These are single runs on four cores of a busy machine.

| window | median | 99th percentile | messages in 16 s |
| --- | --- | --- | --- |
| one | 128 ms | 177 ms | 1,684 |
| as built | 93 ms | 110 ms | 6,226 |

On real processes, `site-calm --sites 3 --apart 40 --nodes 6 --journal local --rate 100 --calm 20 --lean --crowded --seed 5150` kept the cores 79 to 100% busy, and so showed little: a median of 356 ms before and 351 after, and a longest warm wait of 0.66 and 0.63 s. The log's processes sent 59 and 70 kB a second.
With `--nodes 4 --rate 50 --calm 35` they were half busy, and every promise held both times: a median of 262 ms before and 257 after, and a longest warm wait of 0.47 and 0.44 s. The later build had other changes too.
So a quiet cluster has not won the round trip back. Probably its records come once in each epoch, and seldom find an append on its way. The gain is for a partition that is proposed to all the time, which was not run on real processes.

The first run of all also lost a process: a witness of a close listed its folder while another call renamed a draft there. `CloseWitnessesTest` has that.

**Tests.** `DistantFollowersTest`, `AppendWindowTest`, and `RandomFaultsTest` with `-Dapart=20`, which was run once and held.

## A window of bytes

[A starved node fell behind](bugs/p303-the-busiest-nodes-saves-fell-behind.md) with its threads mostly idle. A busy follower has a window of one, so a command's first piece went alone, and the rest a round trip later. A backlog moved by 1 MiB in each round trip, packing and syncs included.

Now, while 256 KiB or more are on their way, only the bytes are limited: to what the follower last saved in a second, between 1 and 3 MiB. One whose last append failed or took a second keeps the old window.
The first version lacked that last condition. Reading it again showed that a slow disk would then be sent a stream of small appends, each with a sync of its own.
Larger appends would have overlapped nothing. More than 3 MiB would let three groups fill the 16 MiB that a connection may hold. [What it gains](packed-copies.md#on-a-starved-machine) was measured with the budget for packing.

## What else a verdict waits for

The hub gathers records for up to 12 ms, and the `Proposer` commands for up to 20 ms. Both send at once if they were idle. That is most of the 13 ms above the least, and each shorter wait would cost entries, so they were left.
The checksum's entry is submitted as soon as the verdicts are applied, and readers are woken by its commit, with no poll.
