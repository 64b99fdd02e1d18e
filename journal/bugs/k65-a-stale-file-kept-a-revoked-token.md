# K65: a stale file kept a revoked token alive

Found by a model that [reviewed how refusals become gaps](../a-hole-across-a-hold.md).

**How it showed.** A process whose `secrets/tokens` had not been copied accepted a revoked token, and vouched for it. Its holder could then make gaps.

**Cause.** A revocation was only the absence of a line from one machine's file.

**Fix.** The file names revoked tokens, and [processes merge those sets](../spreading-revocations.md) and save them. A source's leader asks the same set whether a writer is locked out, so the [gap](w310-a-revocation-left-no-gap.md) no longer waits for its own file.

The manual also said to give writers their new token before revoking the old, but `--revoke` withdrew both. `--keep FILE` now spares the new one.

**Test.** `StaleTokensTest`, in which one process alone reads the revocation, also with the control log away. `GoldenTokensTest.aTokenThatIsKeptOutlivesTheOthersOfItsRole`.

**On real processes.** Seven ran on three machines, and only one machine got the new file. All answered 401 within about 2 s, and a stale machine still did after it was restarted alone. Before the fix, the five on the other machines answered 200 for as long as they were asked.

**Cost.** Version 3 of `token-file`, and a new call on the copy port. A revocation can no longer be undone by putting the old file back.
