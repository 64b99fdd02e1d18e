# A rule started among epochs whose triggers were passed over

Found by a model that tested clients and Kafka.

**How it showed.** An event and a rule that it triggers were added after a backup, and ten refunds broke the rule. After a restore the change was applied again, and started 180 epochs before the refunds. They got no verdict, and nothing said so.

**Cause.** The source had read its backlog first, and passed the refunds over as undeclared. `apply` checked that for a rule's atoms, but not for its trigger. The same holds with no restore, if a source's lateness is over five seconds.

**Fix.** A source reports the last epoch in which it passed over each type, and `apply` refuses a rule that would start by then. To refuse every rule on a new event would be simpler, but would also refuse the one order of steps that gets the verdicts back.

**Test.** `PassedOverTriggersTest`.

**Cost.** Such an `apply` must wait for the source's seals, and gets status 503 while that source is away.

**Still open (restore-rules), with no test.** A backup knows nothing of later changes, and a change that is applied again starts at another epoch. So events after the backup can be judged by other rules than before, or by none.
The ten verdicts come back only if the change is applied before the source reads on. To hold every restored topic for its operator would give that, and would stall each restore that has no change to apply; it was not built.
