# A starved follower unpacked the other's copies

**Fixed.** A model found it on real processes, before [the budget for packing](../packed-copies.md#a-leader-that-is-short-of-time) was released.

**How it showed.** A node with 10,000 events a second needed 3.4 Mbit/s of its leader's 5. Eight spinning threads then took one follower's core. That follower was later killed, and the link was halved. These are the leader's bytes an event, and how late its saves were. The middle row ran twice, and the others once. No verdict was wrong.

| | healthy | one follower starved | then dead |
| --- | --- | --- | --- |
| before the budget | 41; 0.1 s | 41; 0.1 s | 21; 0.1 s |
| with it | 41; 0.1 s | 85 to 92; 5 to 8 s | 43 to 44; 14 to 15 s, and growing |
| with the fix | 41; 0.1 s | 41; 0.1 s | 21; 0.1 s |

**Cause.** The stream that both followers share was priced by the slower one, so the healthy one got unpacked entries too. A follower that dies keeps the slowdown that it last told, so this lasted until it came back.

**Fix.** The shared stream is priced by the quicker follower, since a commit waits only for that one. A follower that cannot keep up falls out of step, and its own stream is priced by its own slowdown. To forget a silent follower's slowdown would have mended only the last column.

**Cost.** If the quicker follower is away, the starved one is not spared, as before the budget.

**Test.** `SharedPackerTest.aStarvedFollowerCostsTheOtherNoBytesWhetherItKeepsUpOrIsGone`. `ShortOfTimeTest` now starves both followers, so that its leader still stops and resumes packing.
