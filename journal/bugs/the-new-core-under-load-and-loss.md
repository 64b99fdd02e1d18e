# The new core falls far behind under load and lost packets

**Still open.** Found by running every test of a cluster on the new core, where it was the only failure. e2d2d397 gives the same figures.

**How it shows.** `./obligo simulate --seed 782291690220 --mode loaded --core new` has four nodes, 20,000 events a second for eight seconds, and 30 faults. A fifth of its packets are lost throughout. It ends with 240,546 verdicts logged, and 496,398 missing. The test passes on the old core.

**Cause.** The seed draws tiny limits, under which the run outlasts the simulator's patience. [Given longer, every verdict comes](../two-checks-that-the-new-core-is-too-slow-for.md).

**Test.** `SimulatorTest.faultsUnderLoadCostNoVerdictEither` draws fresh seeds, and may fail on the new core by missing verdicts or by a run of over five minutes, as with seed 957863912149. A wrong verdict still fails the build.

## A starved seed that did not end

**Fixed.** `./obligo simulate --mode starved --seed 882862252772` ran for over 300 s when `HostileInputTest` drew it. Most samples of its stack were in `Paths.holders`, so we guessed at jobs that had emptied and were not dropped.

That was only the symptom. A rule with two large instances counted as heavy, and was evicted. With none left it counted as light, so it was given the room that is kept for light rules, opened the same two, and was evicted again in the same instant.
A real monitor would have spun, and sent each question and its cancellation every time. A rule that was evicted now counts as heavy until the room has gone 2 s without an eviction. The seed takes 5 s: `HostileInputTest.aRuleThatWasJustEvictedDoesNotTakeTheRoomThatIsLeftToOthers`.
