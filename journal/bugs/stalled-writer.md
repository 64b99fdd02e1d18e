# stalled-writer: a known writer was credited with its post's arrival

**Fixed.** Found by the fault check, `pause --sources http`, once, on a loaded machine.

**How it showed.** A writer of a source of `"any"` stood still for 0.9 s. One of its records was then late, and wrong verdicts followed.

**Cause.** By reading, since that run was not repeated: a post that was delayed by less than the lateness counted as having reached its arrival. The delay used up the lateness that the writer's next records needed.

**Fix.** `LiveSource.noteProgress` credits the earlier of the stated time and the arrival.

**Cost.** Seals come later by the time that a known writer's posts take.

**Test.** `CoverageTest.aKnownWriterHasComeOnlyAsFarAsItHasStated`.
