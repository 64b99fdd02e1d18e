# A rule started among epochs whose triggers were passed over

Found by a model that tested clients and Kafka.

**How it showed.** An event and a rule that it triggers were added after a backup, and ten refunds broke the rule. After a restore the change was applied again, and started 180 epochs before the refunds. They got no verdict, and nothing said so.

**Cause.** The source had read its backlog first, and passed the refunds over as undeclared. `apply` checked that for a rule's atoms, but not for its trigger. The same holds with no restore, if a source's lateness is over five seconds.

**Fix.** A source reports the last epoch in which it passed over each type, and `apply` refuses a rule that would start by then. To refuse every rule on a new event would be simpler, but would also refuse the one order of steps that gets the verdicts back.

**Test.** `PassedOverTriggersTest`.

**Cost.** Such an `apply` must wait for the source's seals, and gets status 503 while that source is away.

## Records that came just after the commit

`apply` checked only what had been passed over so far. After the commit, a process went on passing records over on its last word from the control log: for up to about a second, or 4 s if it was cut off. If one change declares an event and adds a rule that it triggers, the rule starts about 5 s after the last sealed epoch, and so can cover those records.

A model showed it on real processes, with a lateness of 10 s and no fault. It posted the first 20 records of the new type from the moment of the commit. Three were answered with `passed_over: 1`, seven seconds after the rule's start, and the rule gave 17 verdicts. `FirstTriggersTest` showed the same at its first try, for a post and for a topic.

The options were weighed by reading, and only the last was built.

| way | trouble |
| --- | --- |
| Refuse such a change, as one that reads a new event is | It refuses what nearly always works. And a post that was read before the declaration could still be saved after the second change |
| Start the rule later than any word can last | A word lasts by the clock, and a rule starts by epochs. A cluster that is reading a backlog would wait hours for the change, and a writer's clock may be a minute ahead |
| Hold words back, and wait until the old ones have run out | Every source would refuse its posts meanwhile, and a process that is paused after its check escapes |
| Have each new leader ask for a new word | It needs no stored item. But if one process led both the source and the control log, the successor would refuse posts until that log is back |
| **Have the sources promise before the commit, in their journals** | Format level 11, and one more round of requests for such a change |

**Fix.** It rests on no clock's rate.

1. The control log's leader stops giving words (`ControlReplica.amendAfter`). It goes on once the change is committed, has failed, or its term has ended. The change can be made only in that term, so another leader's word is safe too.
2. Each source that a new rule or state needs an added event from saves how many types to expect (`ExpectedTypes`). It then answers how far it has passed each type over, and the change is refused if that is within the rule's time. A deposed leader can save nothing, and so promises nothing.
3. A source takes a post that passes something over only if it was read with that many types, or on a word that was asked for after the promise. A new leader counts its own start as the promise's time. The check is on the source's thread, so a pause cannot come between it and the entry. A post that fails it is read again within its request, on a new word.

So a record is either passed over before the promise, and stops the change, or is read once the change is decided.

Working this out showed two more ways in which the report fell short. Both need a node that is ahead of the verdict log, so that a rule starts among sealed epochs. A late record that was passed over was not noted at all. And a new leader took the entries that the journal had dropped for none. It now reports every sealed epoch for a type that it had not vouched for.

**Tests.** `FirstTriggersTest`, with a leader that stops between the promise and the commit, and four in `LiveSourceTest`.

**On real processes.** The fix's author ran three sources at about 1,500 records a second in all, on four shared cores. Each round applied such a change, began to post its event 0 to 0.7 s later, and in most rounds paused a source's leader or one of the log's processes for 1 to 5 s. The script is not in the project.

| build | changes tried | made | those that lost records | records in the rules' time | passed over |
| --- | --- | --- | --- | --- | --- |
| before, one run | 11 | 7 | 7 | 1,446 | 113 |
| after, two runs | 61 | 21 | 0 | 4,803 | 0 |

Each of those 4,803 had a verdict, by their counts. In the second run the event came within 0.16 s, as in the run before the fix, and only 3 of 39 changes were made. The others were refused, since a record had been passed over first or a pause got in the way.

**Cost.** While such a change is made, posts with a record to pass over wait at the sources that it needs, and get status 503 after about 3 s. A word may now [last 6 s](../attacking-lanes-and-workers.md#a-paused-leader-of-the-control-log-held-sources-up-twice), so an `apply` that declares an event answers after 6 s, and no longer 4 s.

## restore-rules, since fixed

A change that is applied again after a restore starts at another epoch. So events after the backup can be judged by other rules than before, or by none. `BackupTest.aChangeThatIsAppliedAgainGivesTheSameVerdicts` was marked for it: the change started at epoch 150, and after the restore at epoch 1.

The case above was run again with the fix. `apply` was refused seven times and named the passed-over refunds. The rule then started 738 epochs after them, and they got no verdict. With the broker away until the change was applied, as the manual says, all ten came back.

**No restore can mend that from a backup.** Take three clusters that are equal up to their backup. One changes a rule a minute later, one an hour later, and one never. The backup, the topics and the events that are sent again are the same for all three.

- The first two are given the same change again, and need it to start at different epochs.
- The third must read its topics on with no further command (K6). Until the change comes, the other two cannot be told from it, so they must too. An epoch that is judged by then stays judged.

So the later versions must come from outside the backup. `restore` [now finds them](../rules-after-a-restore.md), and the marked test passes unchanged.
