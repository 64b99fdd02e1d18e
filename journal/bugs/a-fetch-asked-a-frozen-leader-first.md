# A follower that was catching up asked a frozen leader first for every file

**Fixed.** A model found it while it attacked the fix of [H301](h301-catching-up-needed-two-archives.md).

**How it showed.** The leader was paused during a fetch. The third replica had every file, but each came only after a call to the leader had failed. The partition committed nothing meanwhile, for 51 s with 18 chunks.

**Cause.** The seat to ask first was chosen once for a whole fetch.

**Fix.** A seat that sends a file after the other has failed to answer is asked first from then on. It costs nothing.

**Test.** `CatchingUpTest.aSeatThatHasFailedToAnswerIsNotAskedFirstAgain`.
