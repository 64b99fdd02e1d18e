# Crossing rules and paths in the simulator

**The problem.** [W301](bugs/w301-order-at-a-group.md) gave one false verdict in a hundred with no fault, and thousands of seeds had missed it. Each mode of the simulator chose its own rules. Those with late members and groups never said `before`, and those that did had few matches in the trigger's own epoch.

**Options.** To add order to the mode `groups` found it in 3 seeds of 59, but would hide the next form as well. So the default mode, `crossed`, draws each of these with its own dice:

| what | from |
| --- | --- |
| nodes | 3 to 16 |
| rules | one of ten forms at a node or at a group, or any of the earlier writers of rules |
| trace | the two earlier shapes, short stories within one node and epoch, or a hot key |
| trouble | that of 18 modes |
| lags | two to four members are late, far away or paused, each by another amount |
| thresholds | the age of storing, the size of a group with keepers, pieces, tiny limits, the live path, lanes and workers |

Runs that are timed keep the limits that cost no time. The other modes are as they were, so their known seeds still mean the same.

## What was reached

A `PathMeter` hears which paths a run takes, and the simulator sees relays and reads of the scratch disk for itself. A run counts for a form only if all its rules have it. Some of those have a second part, which may be what takes the path.

Of 160 pairs, 26 cannot be reached, and `PairsReached` says why. We expected 21. The others showed as pairs that no seed reached: a rule with steps never takes the live path, a relay, or a lane to a single node.
Totals were the hardest. They needed a hot key at one node, and rules with a long count beside their own form.

20,000 fresh seeds from 81,000,000 on audited 2.8 million verdicts under 331,000 faults, in 13 minutes on the spare time of 28 cores. **No verdict was wrong, repeated or lost, but five seeds failed:** two had a verdict at 509 and 540 ms, and in three a verdict waited for the close. Two of those three are [traced](bugs/a-full-router-starves-new-questions.md).
They reached all but one of the 134 pairs. That was steps at a node with totals, which needed a binder of another type; seed 82025317 now reaches it.

A second campaign, after that change, ended early on a change of rules that the generator had made illegal, which is mended. Until then four seeds had failed, each by a verdict at 503 to 540 ms. Those are not traced. They may be [P56](bugs/p56-late-verdicts-of-the-new-core.md), or [a leap during a change](bugs/p8-a-leap-during-a-change.md), as seed 1285 seems to be.

A later sweep of 10,000 missed a match and an endless window at a node with totals. Neither is impossible: the total is a second part, which needs a hot key at that very node, and such a key soon decides the first part. A fifth of those two kinds of run now have such a total and trace. In the same 10,000 seeds, 17 and 7 of those runs reach the pairs, and all 90 keep every promise. No other seed has changed.

## What it catches

`tools/remove-guards` put 19 small mistakes into the engine, one at a time. `CrossedTest` runs the seed that showed each of the first 16.

| mistakes | outcome |
| --- | --- |
| W301 itself; the same for stored instances and for global rules; no late members at all, or none in a narrowed view or by name | a wrong or unproved verdict. W301 took about 500 seeds, and the others under 200 |
| another place's gap; a balance that ignores gaps; nodes or counts that a hub joins; a shared row that asks for any match; a total across a window's start; both keepers' matches; a row that goes before its cursor is saved | a wrong verdict |
| a search that does not name nodes | a monitor failed |
| order is taken to last to its window's end | a verdict waited for the close. That may be [the known stall](bugs/a-full-router-starves-new-questions.md), by chance |
| totals that ignore different values | none in about 2,000 seeds. By reading, the merge refuses those anyway |
| an event that cannot be ordered is dropped; a stored instance is woken only by the last member | **none** in about 2,000 seeds |

At first six mistakes were all "caught" by one seed, which failed without them too. The tool now runs the seed on the whole engine before it believes it.

## Wrong turns

- Two bound events on a dense trace kept the oracle busy for minutes. Such rules stay with the modes for the whole language.
- With pieces of 8 matches, a fifth of the packets lost and a hot key, two runs of 4,000 had not finished after 300 s. Given time, the one that we followed gave all its verdicts at a steady pace. A real piece has 16,384 matches, so such runs may now go on while verdicts keep coming, as starved ones do.
