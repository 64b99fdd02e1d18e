# X7: a subscription outlived its revoked token by more than a second

Found by the review of `79f4c43`.

**How it showed.** 11 of 80 subscriptions were sent verdicts 1.0 to 1.15 s after their token was revoked. The docs allow one second.

**Cause.** A stream checked its token at the first write that came a second or more after the last check.

**Fix.** It checks at every write. An idle stream makes one four times a second.

**Test.** `HttpPortTest.aStreamSendsNothingOnceItsTokenIsRevoked`.

**Cost.** A look at the token file's date and one hash for each frame, or for each 32 KiB of JSON.
