# Checking packed and pipelined replication

[Packed copies](packed-copies.md), [pipelined appends](pipelining-appends.md), the [patience for starved leaders](leaders-under-overload.md) and a [ledger's pipelined backlog](pipelining-a-backlog.md) came at once. A model that did not write them tried them together.
It looked for a lost acknowledged event, a wrong, repeated or reversed verdict, and a replica set that stops, and found none. All ran on four cores of a very busy machine. Real processes were built at `c534ec33`.

## The fault check

Each ran once, with `--retention 100 --lean --crowded`, and **every promise held**. With `--hurried` the checks of lateness between faults cannot fail.

| options | events | faults |
| --- | --- | --- |
| `storm --sites 3 --apart 40 --nodes 6 --journal sites --rate 150 --orders 20 --seconds 60 --seed 810231` | 22,418 | a storm, with each journal's replicas 40 ms apart |
| `partition --hurried --nodes 4 --rate 200 --bursts 3000 --seed 810232` | 471,642 | leaders cut off, deaf and mute; a split; lost links and packets |
| `crash --hurried --sources exact --change-rules --nodes 4 --rate 400 --seed 810233` | 80,805 | leaders killed, then a whole replica set, four processes, and all |

## Other trials

These were throwaway programs.

**Many appends on their way.** `RandomFaultsTest` has one batch in flight, so even with `-Dapart` it hardly pipelines. This trial kept up to 16 in flight to three replicas in one JVM, with calls of 40 ms, and saw eight appends on their way at once.
Events had uuids, optional and odd texts, and a type that the first schema lacks. One epoch in sixty had 12,000 events, and the journal was trimmed as it went. There were 37 faults: cuts, stalls, kills, empty disks, reordered calls and the death of all three.
Of 8,195 acknowledged epochs none was lost. After each fault the last 60 were read at every replica, and 6,240 reads were right. Another 420 threw an I/O error, whose cause was not kept.
A second seed had 38 faults, 14,435 epochs and 5,820 right reads, and lost nothing. All its 1,020 failed reads were of epochs that the trial itself had released while it waited for the replica.

**A ledger's backlog.** A Java ledger sent 1,600 epochs of 3,000 events as fast as it could to `obligo up`. Sixteen epochs were over `max_epoch_events`. Meanwhile the leader was paused for 5 s, all processes were asked to stop at once, one was killed, and all were killed.
In both of two runs just those sixteen epochs failed, and there were 3,200 verdicts, one for each instance, in the numbers that the events imply. Only the 29 that read a gap were `undecided`. Stopping all took 2 s. How many requests were pipelined was not counted.
A run before those was spoilt, because the script killed a process while `up` was still starting, which ends `up`. In that run the node logged one stack trace, at the pause or the stop. The log was overwritten before it was read, and the trace did not come again.

**A wrong guess.** A background warm-up that gets no room is interrupted after two minutes, and is no longer muted while it closes. That looked as if it could leave servers behind, or end the real process. In two trials it did neither.

## By reading

- A mistake in the codec would stop a replica set for good, since the leader would pack the same entry again. None was found.
- `Pledger.look` changes only when a pledge is made or withdrawn, and `pledge.pml` allows both at any time.
- The older tests of replication that were changed are as strict as before. The two that were deleted were about serving a verdict after one commit, which is no longer done. The new `StarvedLeaderTest` was relaxed when a frozen leader got a shorter wait, and `FailureDetectorTest` pins that wait.

## The two runs that fail on time

`pause --sources http` [fails through the system's fault](bugs/a-failover-and-its-hold-take-over-five-seconds.md), and is now a known issue. `starve` was late only in its cold start, with fourteen processes on four full cores, which is [P8](bugs/p8-five-epochs.md). Both were judged from their records, and neither was mended or run again.

**Not tried:** a restore or a 429 during a pipelined backlog, fields added during a fault, very large checkpoints, a real loss of power, and a warm-up beside a small heap.
