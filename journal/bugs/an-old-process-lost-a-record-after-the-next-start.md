# An old process lost a record after the next run had started

Suspected by a model that tested [run files](../a-clean-stop.md), and reproduced by another, before their release.

**How it showed.** A service closed its writer, and its next copy started with the same run file. The old process then took eight more payments, for which `write` raised. All eight sales were `broken`, in Python and in Java. They are now `undecided`.

**Cause.** A record that is refused after a stop withdrew the note of that stop. But the next run had read the note already, and never looked again.

**Fix.** The refusal also makes a file `NAME.lost` beside the run file. A run looks for that before each post or seal, deletes it, and declares a gap. So does a start. A fork's refusal goes the same way.

To write the mark into the run file was weighed. A start and a stop each read that and then overwrite it, so a mark between the two would be lost.

**The first fix in Java made a gap of too little.** It took the mark as it ended an epoch, which is during the next, and made only the ended one a gap. Another model paused the new process for 80 ms over an epoch's end, and had the old one refuse a payment meanwhile. Ten of ten sales were `broken`, and none with no pause. The gap now lasts through the epoch in which the mark is seen, as it did in Python, and all ten are `undecided`.

**Tests.** `PythonWritersTest.aRecordThatTheOldProcessRefusesIsAGapInTheNextRun` and `WallClockLedgerTest.evenIfTheNextRunHasBegun` with the next.

**Cost.** One look-up of a file for each post or seal. The run file's folder must be writable.

**Limits.** The mark is not synced, so it may not outlast a power cut, but that leaves a gap anyway. A writer that has ended with `last` has no next run, and one with no run file has no way to tell it. There the exception is the only sign.
