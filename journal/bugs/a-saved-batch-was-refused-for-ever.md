# The repeat of a saved batch was refused for ever

Found by a model that tested the core at 32e096cd.

**How it showed.** On the new core, a batch filled the room for keys, and its answer was lost. Every repeat got 429, so the ledger never came to the batch that would make room.

**Cause.** The check of room did not leave out what was saved already.

**Fix.** It does now.

**Tests.** `IngestGateTest` fails without the fix.
