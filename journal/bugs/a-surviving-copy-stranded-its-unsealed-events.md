# A copy that outlived its site stranded its unsealed events

**Found by.** A model that tested the operator's tools at 00813cf4.

**How it showed.** Two of a Kafka source's three replicas were lost with their site, and replaced as the runbook says. With a lateness of 20 s, 74 of 369 sales got no verdict. With all three lost, every sale got one.

**Cause.** The survivor had saved those events, and their offsets and ids, but had not sealed them. The stand-in's gap then ended their epochs with no events, and nothing read them again. A source over HTTP lost its unsealed posts in the same way.

**Fix.** A source whose journal reaches beyond its own last seal first has `StrandedEvents` save those events again, as late ones. It marks them, so a successor goes on where that was cut short. Forgetting the offsets would have mended only topics, and was not built.
In this layout a source without named writers also did not wait for `skip`. It does now; that was found by reading.

**Test.** `LostSiteTest.aMessageThatASurvivingCopyHadYetToSealIsJudged`, and `StrandedEventsTest` for a failover in the middle. The run above then gave 278 verdicts for 278 sales, and on the new core 275 for 276.

**Cost.** The epochs that take those events are gaps too, since no entry says which of them change a state.

An event by `"arrival"` was at first left out, since it would have seemed to happen again. It is now saved as late, with the time at which it came (`StrandedEventsTest.oneByArrivalKeepsTheTimeAtWhichItCame`).

## Events that it had sealed

An event that the survivor had sealed, and that the verdict log had not heard of when the site was lost, got no verdict either. In three of four more runs, the seals were two epochs ahead of the log, and one sale had none. By reading, the same held for a ledger's epochs.

| option | why or why not |
| --- | --- |
| save them again as late | such an event counts as a match where it is, so it would count twice, and could give a false `broken` |
| do that, and have the successor read those epochs as a gap | its state store may have filed them already, and every later monitor would have to know the range |
| have the log take instances for epochs that a stand-in has ended | a new form of record, and an exception to what a declaration means |
| no stand-in while a survivor is ahead | it nearly always is, so `lose-site` would free nothing |
| **the stand-in reads those epochs from the survivor** | chosen, and the only one that was built. The log and the engine do not change |

The survivor cannot tell what is committed, above all after a restart. It need not: its successors begin empty, so the barrier lets only it win, and its whole log will be committed. An epoch that it has only in part is judged as far as it goes, and ends as a gap, as the successor will end it.
At first a stand-in took 2 MiB, and left more to a fresh one.

**Tests.** `LostSiteTest.soIsOneThatItHadSealedBeforeTheLogHeardOfIt` was marked, and passes unchanged. `soAreALedgersEventsOfSeveralPagesAndOfAnOpenEpoch` is new.

**Cost.** While the survivor is down too, what needs that node waits, and `status` says so.

## A close that only the survivor had

**How it showed.** A node saved its close, and its site was lost before the control log had recorded that. The stand-in's gap then went on for ever. The closed journal could not save it, so on the new machines it answered 503, and said that it had lost epochs.

**Fix.** The survivor's page always has its close, and the stand-in records that before it takes the page. `LostSiteTest.aCloseThatOnlyASurvivingCopyHasIsKept` shows it, and `JournalTest` has a close whose epochs are all logged.

## All that it has

A stand-in read the survivor only from the first epoch that the log lacked, and took all before that for a gap. So an instance was `undecided` if it was open at the loss or at the end of a page, looked back into those epochs, or read a state. So was every stored instance, though the survivor had its row.

| option | why or why not |
| --- | --- |
| let the survivor lead alone, and save the gap itself | it would leave nothing over. But Ratis must then change its members twice, and the barrier, the ledgers and the sources must all learn of a set of one |
| run the stand-in at the survivor | it would read from its own disk. But routes, leases and the hand-over all go by the partition's seats |
| read the survivor's rows from afar, with the changes in the heap | a round trip between sites for each row, and a deletion in the heap for each instance |
| **start the stand-in as a successor of that copy would start** | chosen, and the only one that was built. It has the copy's first epoch, checkpoint and late events, reads epochs as it needs them, and copies the rows to its own disk. The engine does not change, since it already allows for a store that is old |

The survivor answers from a second `JournalMachine`, which has taken its whole log. That indexes the epochs that a restarted replica has not applied, and gives the commits that its store lacks. A stand-in keeps four pages of about 1 MiB, so nothing replaces it when it has read one.

**Tests.** `LostSiteTest.aSurvivingCopyDecidesWhatWasOpenOrStoredAndWhatLooksBack`, and `ReplicatedStateStoreTest.theOnlyReplicaThatIsLeftGivesAStandInEveryRow`.

**Cost.** Every stand-in now needs the survivor, and not only the first. What needs the node waits until the store is copied, which has not been timed for a large one. If that store is damaged too, it waits until the site is replaced.

## A run under load

A model that did not write this ran it once on real processes: three sites of two machines, ledgers at every node, and 200,000 stored orders that search a group of two, beside 100 instances that only silence decides.
The survivor was paused for 1.5 s before its site was killed, and was itself killed then and again just after `lose-site`. Orders were filled before the loss, under the stand-in, and after the site was replaced.

Every order was `met` once, the 100 were right, and no verdict was wrong or repeated. The stand-in had caught up within 20 s of the survivor's last kill. Only the 15 epochs from the pause on, which the survivor lacked, gave `undecided` or no verdict, [as is assumed](../what-storage-must-assume.md#a-site-with-most-of-the-copies).
Sources and groups that need keepers were not part of that run.

## Still open

What a stand-in hears for stored instances is only on its own disk. The next stand-in, or the node's successor, begins with the survivor's rows and asks again. If the other journals have been trimmed meanwhile, that time is a gap to it. Such an instance can still be decided by a later event, but not by silence. `LostSiteTest` (K49) shows it. That test had to restart the node that is asked: while its monitor ran on, the successor got the right verdict.

To keep those journals would undo what `lose-site` is for. The first option above would close it. So might a smaller design, which has not been built: the stand-in sends each commit to the survivor, which appends it to its log as a late entry of the dead leader's term. Any election then refuses further ones.
That fails if the survivor's term is already later than its last entry. The successor would also start with a store that is ahead of its journal, which no monitor allows for today.

These were weighed later, by reasoning, and none was built:

| option | why not |
| --- | --- |
| The survivor keeps the stand-in's commits in files, and a successor replays them once it has saved the stand-in's gap | Each prefix is a sound store, so it is safe. But nothing trims those files, and a lost node goes on storing the obligations that others ask of it. Late entries in its log would grow in the same way |
| The survivor keeps only the rows that have changed | That is bounded, but it cannot be applied in one commit. A store that has half of it is wrong, and not merely old |
| Each settler notes whether an obligation has ever matched, and vouches for silence without its journal | It leaves out instances that have matches, steps that the stand-in asked, and groups with keepers |

So only a survivor that leads alone would close it whole.
A way round: replace the site's machines soon, and leave out `lose-site`.
