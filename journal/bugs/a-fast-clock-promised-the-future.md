# A clock that was fast from its start promised the future

A model had [recorded](a-restart-hid-a-leap-of-the-clock.md) that no writer could mend this. Another reproduced it, and found that most of it could be mended.

**How it showed.** A bank's writer ran for 7 s with a clock that was 5 s fast. It then crashed, or its clock was set right. Each later sale was paid at once, by a right clock. These are the sales' verdicts on real processes:

| the fast run | then | Python before | after | Java before | after |
| --- | --- | --- | --- | --- | --- |
| was idle | it crashed | 15 `broken` | 15 `met` | 15 `broken` | 15 `met` |
| was idle | it crashed, and the next start was cut off | 10 `broken` | 10 `met` | cannot start | cannot start |
| was idle | its clock was set right | 15 `broken` | 15 `met` | 15 `broken` | 15 `met` |
| took payments | it crashed | 15 `broken` | 15 `undecided` | 15 `broken` | 13 `broken` |

**Cause.** A leap is noticed within a run, and a lead at the start makes a gap only up to that start. From there on the writer promised that nothing had happened until its own clock, so the next 5 s were always empty in advance. What then did happen in them got the time at their end, or was refused.

**Fix.**

- **A writer promises the future only for a record.** Each answer to a post now has `Obligo-Time`. While its clock is provably ahead of that, an idle Python writer states the node's time as `until`. That delays nothing, since a source never seals beyond its own clock. An idle `WallClockLedger` holds its seals back by the lead, and catches up when it gets an event.
- **A Python writer takes back what it has had to promise.** Once both its own clock and the node's are over a second behind its last time, it posts `gap=true` with the present as `until`. The node now makes a gap between the two times in either order.

| option | outcome |
| --- | --- |
| The node begins each declared gap no later than its clock | Built first. It changes what a writer means that promises ahead on purpose, as those of `ExactWritersTest` do |
| Take the promise back at each tick | Built. It doubled the posts, and repeated the gap of a leap, which `theTimeThatItsClockLeapsOverIsAGap` noticed |
| Promise only the node's time even with records | The next run's records could come before this one's, and so leave a state wrong for good. By reasoning |

**Tests.** `PythonWritersTest.anIdleWriterWithAFastClockPromisesNoTimeThatIsYetToCome` and the next, `ExactWritersTest.aGapWithAnEarlierUntilTakesBackAPromiseThatIsNotSealedYet`, and `WallClockLedgerTest.aFastClockSealsTheFutureOnlyForAnEvent` and the next.

**Cost.** One header in each answer. If the nodes' clocks are slow by more than an epoch and the skew, a right `WallClockLedger` seals that much later after its last event, by 10 s at most.

## What no design can mend

A record that the fast clock dates is in the wrong epoch, and of five such payments one to five were `broken`. So that it stays in order, later ones follow it there for as long as the lead. Their true time is sealed as empty in Java, whose seals are final at once, and in Python if the next run cannot reach the node before that time has passed.

Take one run with a writer that is 5 s fast and a right cluster, and another with a right writer and a cluster that is 5 s slow. Writer and node see the same in both. To date records by the node's clock gives false verdicts in the second. To make all disputed time a gap takes every `broken` from the second for as long as it lasts, and from a first whose rules leave room for 5 s. Only a third clock could tell, so [promise 2](../../docs/promises.md) leaves out events that a wrong clock has dated.

`PythonWritersTest` and `WallClockLedgerTest` show it as **fast-clock**.
