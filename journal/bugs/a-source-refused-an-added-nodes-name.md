# After a restart, a source refused a record that named an added node

Reported by a model that tested the new core, with no script.

**How it showed.** A record whose field of type `node` named an added node got status 400, which tells a writer not to send it again.

**Cause.** A process that has just started knows only the first nodes. Batches were refused only on the control log's word, but a source's records were not.

**Fix.** Records go through the same `Schemas.read`, so the answer is 503 while the control log is away. A topic's message counts as flawed for an unknown node only on that log's recent word.

**Tests.** `NewNodesTest.aSourceRefusesANodesNameOnlyOnTheWordOfTheControlLog`. The topic's half has no test of its own.

**Cost.** A record with a misspelt node costs a question to the control log.
