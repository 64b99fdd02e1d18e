# H303: one misspelt node in a relayed post stopped its source

Found by a model that tested `67d68aa7`.

**How it showed.** An exact writer that posted through another process had `"settle": "bnak"` in one record. It got 503 for ever, so its node sealed nothing more.

**Cause.** A name is refused only on the control log's word. A relayed request may go no further, and `Schemas` applied that also to the question that the request raised.

**Fix.** Only a relayed `GET /v1/schema`, which is that question, is kept from going on. The other uses of `relayed()` were read: each stops the request itself.

**Test.** `SameAtAnyProcessTest.soDoesARequest`, with an undeclared node in a post and an undeclared type in a batch.

**Cost.** None.
