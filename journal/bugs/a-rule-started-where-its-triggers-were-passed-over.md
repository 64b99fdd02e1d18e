# A rule started among epochs whose triggers were passed over

Found by a model that tested clients and Kafka.

**How it showed.** An event and a rule that it triggers were added after a backup, and ten refunds broke the rule. After a restore the change was applied again, and started 180 epochs before the refunds. They got no verdict, and nothing said so.

**Cause.** The source had read its backlog first, and passed the refunds over as undeclared. `apply` checked that for a rule's atoms, but not for its trigger. The same holds with no restore, if a source's lateness is over five seconds.

**Fix.** A source reports the last epoch in which it passed over each type, and `apply` refuses a rule that would start by then. To refuse every rule on a new event would be simpler, but would also refuse the one order of steps that gets the verdicts back.

**Test.** `PassedOverTriggersTest`.

**Cost.** Such an `apply` must wait for the source's seals, and gets status 503 while that source is away.

## Still open

`apply` checks only what has been passed over so far. After the commit, a process goes on passing records over on its last word from the control log: for up to about a second, or 4 s if it is cut off. If one change declares an event and adds a rule that it triggers, the rule starts about 5 s after the last sealed epoch, and so can cover those records.

A model showed it on real processes, with a lateness of 10 s and no fault. It posted the first 20 records of the new type from the moment of the commit. Three were answered with `passed_over: 1`, seven seconds after the rule's start, and the rule gave 17 verdicts. No test in the project shows it.

**Way round.** Apply the declaration first and the rule afterwards, or send the new event only once the change is answered.

## restore-rules, since fixed

A change that is applied again after a restore starts at another epoch. So events after the backup can be judged by other rules than before, or by none. `BackupTest.aChangeThatIsAppliedAgainGivesTheSameVerdicts` was marked for it: the change started at epoch 150, and after the restore at epoch 1.

The case above was run again with the fix. `apply` was refused seven times and named the passed-over refunds. The rule then started 738 epochs after them, and they got no verdict. With the broker away until the change was applied, as the manual says, all ten came back.

**No restore can mend that from a backup.** Take three clusters that are equal up to their backup. One changes a rule a minute later, one an hour later, and one never. The backup, the topics and the events that are sent again are the same for all three.

- The first two are given the same change again, and need it to start at different epochs.
- The third must read its topics on with no further command (K6). Until the change comes, the other two cannot be told from it, so they must too. An epoch that is judged by then stays judged.

So the later versions must come from outside the backup. `restore` [now finds them](../rules-after-a-restore.md), and the marked test passes unchanged.
