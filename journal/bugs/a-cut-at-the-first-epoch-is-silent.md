# A cut at the first epoch is silent

Found by a model that tested the operator's tools. It is open, as `cut-at-zero`.

**How it showed.** On real processes, the log and every journal were lost, and the nodes' processes kept what they had seen of the control log. So that halted. `accept-loss` printed nothing, and the ledgers sent their epochs again. An `on start` instance got no verdict, and `status` said that every instance had one. With the journals kept, both commands said which epochs may lack verdicts.

**Cause.** The cut is as far as any journal or partition says that it had come, which here is the first epoch. Everywhere a cut of 0 stands for no loss. That is true of events' instances, since all that is sent again is judged again. But a partition that goes on from a cut takes each `on start` rule as done (`PendingInstances.from`).

| Option, weighed but not built | Why not |
| --- | --- |
| Cut at the second epoch at least | The loss would be named, but with an epoch that says nothing, and the first epoch's instances would lose the verdicts that they now get. |
| Begin `on start` rules again at a cut of 0 | That is right, but it changes what a logged command means, so it needs a new format level. |
| Tell a loss by its stamp, and not by its cut | Processes hear only the cuts, so that changes a format too. |

**Test.** `LostJournalTest.aLogThatIsLostWithAllJournalsSaysSoToItsReaders` is expected to fail.
