# A start for each rule (W53)

**Still open.** If the earlier release has logged a version that starts far ahead, for a long look-back, no later change can start before it. `apply` says so, and refuses to abandon a rule meanwhile. A way round: wait, or start another cluster.

**Problem.** A version had one start, late enough for its longest look-back, and no version could start before the last. A look-back of 90 days, even if it was removed at once, put off every
later change by 90 days. A rule that was then mended with `--abandon` logged all its new instances as `undecided`.

| option | outcome |
| --- | --- |
| start at once, and take the missing past as unknown | not built. A rule of "never before" would give 90 days of `undecided` |
| leave the rule out, and have the control log add it in a version of its own when its time comes | not built. Version numbers would move under the operator, and the control log would have to compile |
| **the version starts at once, and the rule has no instances until its own start** | chosen. Both ends of a record already leave rules out in one place, for postponed instances |

Each version knows the first epoch that journals are sure to have: the notice less the old look-back, or what the version before knew if that is later. A rule starts at that epoch plus its
look-back. So a waiting rule keeps its start through any number of other changes, and nothing has to carry it along. The look-backs are logged with the amendment. To compute them anew
would let a change of the planner move a start, and with it the meaning of stored records.

**A changed rule cannot wait by itself.** Its old form ends with the version, so the events until its start would be judged by neither. To keep both forms in force, one name would need two
rules in one version. Instead the whole version waits, as before, and over 600 epochs is refused with the advice to use another name.

**A wrong guess.** At first every new rule waited by itself. One that looked back a single epoch then had no instance at the `start` that the change had answered with, and `NewEventsTest` failed. Programs
rely on that epoch, so a wait of up to 600 epochs delays the whole version, as it did.

**Not fixed.** A ledger that leaps while all others are silent still puts off changes (U8). Giving back returns only epochs that are granted and unused, and those of the leap are logged.

Nor is a version fixed that the first release logged with a start far ahead. Every reader finds an epoch's version by their starts, in order, so a later one cannot start before it, and to withdraw it would change what stored records mean.
`ControlServerTest.aChangeNeedNotWaitForAVersionThatTheFirstReleasePutFarAhead` is expected to fail.
