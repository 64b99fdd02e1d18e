# K2: a steady writer dropped up to 10 s of posts, and that time was sealed as empty

**Found by.** A model that read the project's known limits at 67d68aa7.

**How it showed.** A writer posts ten times a second and drops 9 s of payments. The node saw the hole and waited for it. It then sealed it with no gap, so the sales were `broken`.

**Cause.** A hole was a loss only if it was over 10 s and ten times the writer's longest recent pause. Three mistakes of the same kind lay beside that:

- A hole between two records of one post counted as a pause, whatever its length.
- An excused hole ended the writer's steady run and was learnt as a pause, so it hid the next one.
- After a loss the writer needed another 10 s to be steady, so a link that kept failing was soon not watched at all.

**Fix.** The 10 s are gone. A steady writer's hole is a gap if it is longer than the source's `max_pause`, and than chance explains. The default of 2 s leaves room for the manual's tick of about a second. Only `until` or a stated `max_pause` excuses more. The three other mistakes are mended.

The 10 s had also hidden that a writer's short waits were not noted. A post that comes late, and an answer that the node gave late, are now taken off the leap that follows.

A topic with `"ticks": true` had the same 10 s. It is now three ticks, or 3 s, unless `max_outage` is stated. `DroppedRecordsTest.onlyAStatedMaxOutageExcusesAShortHoleInTicks` had demanded that 8 s be sealed as empty, and now demands a gap.

## What chance explains

No healthy writer may get gaps, and some post at random with no ticks. A Python copy of each rule ran on 600,000 posts with exponential pauses, and on 2,000 new writers of 150 posts. Each cell has the needless gaps a day, and the share of new writers that got one.

| a hole is a gap if it is over 2 s and | mean pause 0.2 s | 0.5 s | 1 s | 2 s |
| --- | --- | --- | --- | --- |
| three times the longest of about 64 pauses: every hole that is waited for | 15 / 0.25% | 71 / 6% | 39 / 8% | 20 / 7% |
| three times the longest of about 1,000 | 0.7 / 0.1% | 0 / 0.6% | 0.3 / 2% | 0.1 / 2% |
| that, plus the spread of its pauses times 70 over their number | 0 / 0.05% | 0.3 / 0.05% | 0.3 / 0% | 0 / 0.05% |

The first rule would have deleted most, and fails healthy writers. The third still failed `DoubtsTest`'s random writer, which has a pause of 14 times its mean. So the number now stops at 70, and one spread always stays. That last form was run only in the tests.
A bound by the mean deviation, as TCP has, was not built: a few events between ticks would raise it to about 9 s.

## What no design can mend

A hole that is no longer than the writer's own healthy pauses, or that comes before any rhythm is known, leaves the bytes of a healthy run. With a tick each second, a hole of up to 3 or 4 s goes unseen. Quicker ticks bring that down to `max_pause`, and exact writers to nothing.

**Tests.** `ShortHolesTest`, and the simulator's `A_HOLE_OF_A_FEW_SECONDS`. `SimulatedShipper` excuses less. Two older tests had a hole in their input and demanded that it be sealed as empty, so their writers now send the whole backlog: `DoubtsTest.aHoleThatIsShorterThanTheLatenessIsWaitedForToo` and `CoverageTest.aLostWritersTimeIsWaitedForOrAGapUntilItIsBack`.

**Cost.** A busy writer that stops short for over 2 s, with no tick and no `until`, leaves a gap where it needed 10 s. `"max_pause": "10s"` is the upgrade step. No format changes.
