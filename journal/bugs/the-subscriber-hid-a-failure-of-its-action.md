# The subscriber hid a failure of its action

Found by a model that tested the clients at e2d2d397.

**How it showed.** An action that threw an `IOException` got its block of verdicts again, and its caller heard nothing.

**Cause.** The exception passed for a failure of the stream.

**Fix.** It ends the read as an `UncheckedIOException`, with the cursor before that verdict.

**Tests.** `SubscriberTest.anIoExceptionOfTheActionEndsTheReadBeforeItsVerdict`.
