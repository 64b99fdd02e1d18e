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

**On real processes,** a model lost the control log, one partition and all journals at epoch 200, and sent everything again. The cut was 250, and nothing was logged twice. Losing the control log under running ledgers, alone or with a partition, repeated nothing either.

## The cost could buy nothing (needless-cut)

With only the journal of the other partition's node lost, which was 300 epochs ahead, the cut was 550 where c0e0b436 took 200 and repeated nothing. So two nodes with sound journals got no verdicts for 350 epochs that they sent after `accept-loss`. A model found that.

**Why the disks cannot tell.** Let the lost partition's nodes say 200, and another partition have logged 500. Either those journals are sound, or they had come to 500 too and were put back from a copy. The disks are the same in both runs, and a cut of 200 judges 300 epochs twice in the second.

**Fix.** Their monitors can tell. One which remembers that more was logged than the partition's copy was ever granted had its lease from the lost history. That checked its journal, which has run ever since. The survey of `accept-loss` now gathers this from the reports that it reads anyway. If it holds of all the partition's nodes, or they have closed, the cut goes by the journals alone. No format changes.

| option | why or why not |
| --- | --- |
| trust the partition's own nodes unless they say 0 | journals that are put back from a copy would be judged twice again |
| trust a journal that is newer than the partition's copy | the same, if the partition was emptied |
| require that the partition has halted, and compare with what it has logged | built first. On real processes a hub that starts under a halted control log hears no owner, and so does not halt |
| **trust monitors that have outlived the loss** | chosen |

On real processes, with the sound node left running, the cut went from 550 to 200. With both journals lost it stayed at 550. That is one run each.

**Still open.** The cut stays late if a node of the lost partition has restarted or failed over, or has ended no epoch beyond the copy's grant. So it does in the tester's own script, which kills every process. It also does if the control log changes its leader during `accept-loss`.
And it does if the partition's hub owns a rule of `on epoch` or `on start`, since that may have been judged by the lost journal. One cut for the hub and one for its nodes would mend this, and change three formats. `AcceptedLossTest` (needless-cut-rest) shows it.

**Tests.** `AcceptedLossTest.norDoesItWhileThoseOfTheLostPartitionAreSound` failed before. `monitorsThatRememberNoLostEpochVouchForNoJournal` and `norDoSoundJournalsBoundAHubsOwnRules` guard against a second judgement.

Writing that test also showed [a halted partition that never told its rules](a-halted-partition-never-told-its-rules.md).
