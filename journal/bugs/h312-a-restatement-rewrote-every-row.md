# H312: a restatement that changed nothing rewrote every stored row

Found by a model that tested the limits of release 0.3.0.

**How it showed.** One restatement made the verdicts of 300,000 stored instances 4 to 12 s late.

**Cause.** A restatement is kept as a reset of all keys. A settler or a keeper then told every row its value, and the owner added that to the row, judged it and wrote it.

**Fix.** `Differences` tells a restatement as the keys that it changes: those that were on and are left out, and those that are named and were off. That serves a node's own stored rows and the feeds of keepers. An owner also leaves out a value that a row has already.

Only a value that was known is left out. After a gap all rows do change, and a reader may hold a value from a journal that was lost. So a gap, and the restatement after it, are still told to all. So is a restatement that turns over 16,384 keys off.

**Not built.** The history could store each restatement as changes, which would serve every reader. But each restatement would then walk the whole history, and checkpoints and replays would change too.

**Result.** In the reproduction, verdicts stay 0.1 s late.

**Tests.** `PileUpTest` has the cost. `StoredRestatementsTest` has keys that only a restatement turns on or off. It is needed: when we took out the turning off, the simulator found nothing in 70 s.

**Cost.** For each reader, one walk over the changes since the last reset. Nothing was measured for keepers but their verdicts.
