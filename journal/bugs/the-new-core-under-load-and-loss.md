# The new core falls far behind under load and lost packets

**Still open.** Found by running every test of a cluster on the new core, where it was the only failure. e2d2d397 gives the same figures.

**How it shows.** `./obligo simulate --seed 782291690220 --mode loaded --core new` has four nodes, 20,000 events a second for eight seconds, and 30 faults. A fifth of its packets are lost throughout. It ends with 240,546 verdicts logged, and 496,398 missing. The test passes on the old core.

**Cause.** The seed draws tiny limits, under which the run outlasts the simulator's patience. [Given longer, every verdict comes](../two-checks-that-the-new-core-is-too-slow-for.md).

**Test.** `SimulatorTest.faultsUnderLoadCostNoVerdictEither` draws fresh seeds, and may fail on the new core by missing verdicts or by a run of over five minutes, as with seed 957863912149. A wrong verdict still fails the build.

## The 24 seeds from 1,000

Ten failed in one campaign: eight did not end within 300 s of real time, and two lacked verdicts. A model traced them at `3f7c3af6`. It ran the unchanged classes from a small driver that lifts the limit of virtual time, and audits the log wherever it stops. It found no lost or wrong verdict.
The first campaign's list of seeds was not at hand, so all 24 were tried. Two were seen to outlast the 300 s of virtual time. Both draw the tiny limits, no live path, and the loss of a fifth of the packets.

| seed | build | instances | verdicts at the limit | all had come, and were right, after | longest lull |
| --- | --- | --- | --- | --- | --- |
| 1009 | `3f7c3af6` | 199,142 | 188,273 | 561 s | 4 s |
| 1009 | `c0e0b436` | 199,142 | 190,111 | 603 s | 5 s |
| 1015 | `3f7c3af6` | 298,190 | 198,207 | 1,313 s | 3 s |
| 1015 | `c0e0b436` | 298,190 | 201,928 | 1,724 s | 9 s |

So these are **only late**, and the older build fails them too. With the usual limits their last verdicts come after 21 and 23 s.

**Seeds that do not end** are costly to simulate, in at least two ways. Ten seeds have over 300,000 instances and were slow, and the eight are presumably among them.

- `Network.varyTheStores` gives two runs in three a prefix of 1 or 3 bits for the store's keys, where a real store has 40. An event then visits a half or an eighth of the stored obligations. That suits a trace of a few events, and not one of 60,000 a second.
  Seed 1011 took 88 s of real time for its first 4 s, and 80 s at `c0e0b436`. With 40 bits and no other change, the whole run took 34 s. So 1001, 1002, 1004 and 1012 passed too, in 14 to 47 s.
- Seeds 1013, 1017, 1019, 1020 and 1022 draw the tiny limits. With the usual limits, prefix and shares they passed in 11 to 62 s.

All 24 passed either as drawn (four) or with such usual thresholds, under the same faults and weather. None of the ten was run to its end as drawn, so a fault that only their late stages reach is not ruled out. What they had logged when they were stopped was right.
Real times are of single runs on a busy machine.

**What to do.** Loaded runs could draw a longer prefix, as they already draw longer fingerprints, and wait while verdicts keep coming. That changes a fault test, so it was left for a second opinion.

## A starved seed that did not end

**Fixed.** `./obligo simulate --mode starved --seed 882862252772` ran for over 300 s when `HostileInputTest` drew it. Most samples of its stack were in `Paths.holders`, so we guessed at jobs that had emptied and were not dropped.

That was only the symptom. A rule with two large instances counted as heavy, and was evicted. With none left it counted as light, so it was given the room that is kept for light rules, opened the same two, and was evicted again in the same instant.
A real monitor would have spun, and sent each question and its cancellation every time. A rule that was evicted now counts as heavy until the room has gone 2 s without an eviction. The seed takes 5 s: `HostileInputTest.aRuleThatWasJustEvictedDoesNotTakeTheRoomThatIsLeftToOthers`.
