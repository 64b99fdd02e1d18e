# Attacking floors, full disks and accepted losses

A model ran these on real processes: up to three nodes and three processes of the log, on four busy cores, with light loads. It found [one bug](bugs/a-partition-that-was-lost-twice-never-halted.md). Each case ran once.

| What was tried | What happened |
| --- | --- |
| Beside a dead replica and one that was behind, the third got an old disk: of the same run, after a run in another folder, after a run with a full `/dev/shm`, or with its floors deleted | no set answered until the dead one was back. All 23,415 verdicts were right |
| The same with a third replica that had everything; three restarts in turn with one always dead; starts 4 s apart | each set went on with two |
| 180 subscribers, 300 calls beside a paused process, 1,800 slow posts, 1,500 subscribers that hung up | no process had over 400 threads |
| Syncs of a second at each process in turn | verdicts flowed again within about three seconds |
| Rules were removed while their owner was down, and the journal that they read ran 3,000 epochs ahead | all their verdicts were right |
| One bit was flipped in each copy of a chunk, and the loss accepted | 74 of its 2,749 verdicts were missing. Earlier cursors and a filtered read worked |
| A leader's clock was nine days slow, with a retention of seven | no verdict went early, and a file that was dated eight days back went |
| Ten short rules with steps, states and aggregates lost their partitions | no verdict was false or repeated |

## What is left

- **Instances that the epochs before the cut decide are given up**, even if their ledgers send those epochs only after `accept-loss`. The cut lies 5 s beyond the last epoch, so with ledgers that had stopped, no rule of under 5 s keeps an open instance.
- **Journals and the log on one disk waited for each other**, which is [since fixed](bugs/journals-and-the-log-waited-for-each-other.md). Verdicts waited below 64 MiB free, and the journals cannot be trimmed without them. With a retention of 20 MiB and a backlog that began at 140 MiB free, the log stayed at 50 until room was made. The earlier build came down to 19, and got through.
- **A leader that rests kept its lead on a slow disk if both followers rested too**, which is [since fixed](bugs/a-leader-that-rested-kept-a-slow-disk.md). That takes slow spells of all three disks in turn. With syncs of 300 ms, the lead had not moved after 12 s.
