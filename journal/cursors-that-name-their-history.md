# Cursors that name their history

**Problem.** A cursor was a count for each partition. We stopped a cluster at 96 verdicts, copied its folder, ran on to 146, restored the
copy and let the log regrow to 196. The cursor from 146 was accepted and gave 50 of the 100 new verdicts, with no sign of the others.
It was refused only while the log was still shorter than it.

| option | why not, or why |
| --- | --- |
| an id for the cluster | a restore brings the id back with everything else |
| the Raft term of the last verdict, as Kafka uses its leader epoch | terms begin again from the copy, so the undone history and the new one have the same terms |
| a new id whenever a restore is made | a restore is a `cp`. Nothing of ours runs, and a replica cannot tell that its disk is old |
| a hash of all verdicts so far | sound, but it changes with every block. Filtered blocks could no longer be merged into one frame, and checking a cursor would read the disk |
| one hash over all partitions, for a short cursor | it could be checked only with every partition at hand, and a followed read starts without those that are away |
| **a random id for each leader's verdicts** | chosen. Any restore is followed by an election, so the new history gets a new id without anybody knowing that there was a restore |

The id is in each command, so all replicas agree on it. They keep a table with one entry for each leader that logged a verdict. A position is good
if the verdict before it, or the one after it, has its id. That also covers a copy of a running cluster, whose leader went on under the same id:
after the restore, that id ends sooner. The same trial now gives a 410 for the undone cursor, and all 100 verdicts for the one from before the copy.

It costs up to 7 characters for each partition in each line of JSON, and 5 bytes in each command and binary frame. Two histories share an id
once in two billion times.

**A replica that is behind** may say yes at once, since what it has applied is committed. It says no only after a barrier through its leader.

**A refusal can come late.** A followed read answers 200 after 250 ms even if a partition has not answered, and a refusal after that only
cut the stream. Over a slow link a client would have reconnected for ever. So the refusal is now also a frame, or a last line.

**What it cannot do.** It cannot say whether an unknown id is from another cluster or from an undone history, so the message names both. Nor can it
name the place where the histories part, since the restored log has never heard of the undone one. A virtual machine that is restored with its
memory keeps its leader and its id. For that reason the id has since become [a hash after all](bugs/u10-one-leader-two-histories.md).

`obligo alert` pages and stops rather than reading from the start: that would page again for every rule that was ever broken, and would overwrite
a good cursor file if the command had merely been given the wrong cluster.
