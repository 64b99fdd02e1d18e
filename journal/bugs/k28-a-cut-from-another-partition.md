# K28: epochs were judged twice, though another partition knew how far the nodes had come

**Found by** a model, which read [the proof](../what-storage-must-assume.md#all-copies-are-gone) that nothing is left to bound a cut. That holds only if every partition is lost.

**How it showed.** In virtual time, the control log and one of two partitions went back from epoch 1,220 to 20, and the nodes said that they were at 20. After `accept-loss`, the partition logged those epochs again.

**Cause.** With its grants gone, the control log cut at the furthest epoch that a journal had. It has every partition's report by then, and used only the lost one's.

**Fix.** A partition that has logged more than any journal has shows that the journals went back too. The limit of its grant is then the cut (`LossAcceptance.reached`). A higher cut can give no false verdict and no second one. No format changes.

| option | why or why not |
| --- | --- |
| always take the other partitions' limits | it would give up a grant's lead of 5 s even when the journals are sound |
| take the last epoch that another partition has logged | partitions do not log in step, so the lost one may have been a few epochs further |
| an epoch or a cursor from the operator | a new option, and the last reader need not have seen the last verdict |
| **another's limit, once it shows that the journals went back** | chosen, and the only one that was built |

**Cost.** In that case the lost partition gives up its verdicts up to that limit, as it would under a sound control log. That includes a backlog of its own nodes that was never judged.

**Still open.** If every partition is lost too, nothing is left, and the proof holds (`judged-twice`). Nor is anything known of a node that was ahead of all that the other partitions were granted.

**Tests.** `AcceptedLossTest.noEpochIsJudgedTwiceIfOnlyAnotherPartitionKnowsHowFarTheNodesHadCome` failed before. `anotherPartitionMovesNoCutWhileTheJournalsAreSound` guards the cost.

**On real processes,** the tester atk-last lost the control log, one partition and all journals at epoch 200, and sent everything again. The cut was 250, and nothing was logged twice. Losing the control log under running ledgers, alone or with a partition, repeated nothing either.
The cost can also buy nothing. With only the journal of the other partition's node lost, which was 300 epochs ahead, the cut was 550 where c0e0b436 took 200 and repeated nothing. So two nodes with sound journals got no verdicts for 350 epochs that they sent after `accept-loss`. A cut that goes only by the lost partition's own nodes, where their journals are sound, was not tried. `AcceptedLossTest` (needless-cut) shows this, and is marked as a known bug.

**A lead, not traced.** When that test changed the rules before it took its copies, the simulated `accept-loss` had no effect, and partition 0 stayed halted. That was so with the earlier way of cutting too. It was not tried on real processes.
