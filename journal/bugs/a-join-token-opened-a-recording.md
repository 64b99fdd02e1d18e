# The token of `join` opened a recording of the transfer

Admitted in [moving replicas](../moving-replicas.md), and listed by a model that read the journal at e2d2d397.

**Cause.** The token was the key of the files. Whoever had recorded the call, and later found the token in a terminal's history, had the machine's keys.

**Fix.** The token's key only proves an exchange of X25519 keys (the JDK's DHKEM). The files go under the key that results, which both ends forget.

**Test.** `InvitationTest.theTokenDoesNotOpenARecordingOfTheFiles`.

**Cost.** One more round trip. `invite` and `join` must be of the same release.
