# A cursor's refusal was thrown, and not sent

Found by `VerdictLinesTest.itNamesAPartitionThatIsOutOfReachAndGoesOnWithTheOther`, which failed once on busy cores.

**How it showed.** A follower's stream was cut short without its last line, the one with status 410. No verdict was lost or repeated.

**Cause.** `Subscription` looked at its failure twice: first for a refusal, and then for any other. A refusal that came in between was thrown as any other. That was found by reading, and the race was not made to happen again.

**Fix.** The second look passes over a refusal, which the next round sends.
