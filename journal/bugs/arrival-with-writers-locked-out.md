# A source by arrival sealed the time in which its writers were locked out

Found by a model that tested the operator's tools at 32e096cd.

**How it showed.** After a restore, writers got the new `ca.crt` 80 s after the start, and 128 of 211 paid sales were `broken`. With `secrets/tokens` cut short for 25 s, 30 of 95 were.

**Cause.** Only a source of `"any"` waited for its operator after a restore. And a post that got status 503 at the check of its token never reached its source.

**Fix.** A restored source by arrival seals nothing until `skip`, and ends that time as a gap. A process that cannot check a post's token tells the source, as of any other refusal.

**Cost.** One more step in a restore. While a file of tokens is damaged, a post with any token holds back a source's seals.

**Test.** `CoverageTest.byArrivalARestoreIsAGapUntilTheOperatorEndsIt` and `UncheckedPostsTest`.

## A revoked token

A writer whose token was revoked, and which had its new one 20 s later, got 30 of 106 `broken`. [A first fix was undone](arrival-paused-relay.md#revoked-tokens-a-fix-that-was-undone), and the revocation itself now leaves the gap.
