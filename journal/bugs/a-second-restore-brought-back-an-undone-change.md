# A second restore brought back a change that the first had undone

Suspected by a model that read the code at 67d68aa7, and shown by another.

**How it showed.** A mistaken version of the rules was undone by `restore --without-later-rules`. That cluster gave ten `met`, and was lost before its first backup. A plain `restore` took the mistaken version from the first cluster's folder, and the same events were `broken`.

**Cause.** Every folder of the lineage was a witness, and the longest history won.

**Fix.** Once a restored cluster has run, or been packed, its predecessors' folders and backups no longer count. `restore` says so, and `--rules` still takes them. One that has never run overrides nothing, so a restore can be repeated with other options.

**Test.** `RestoredRulesTest.aVersionThatARestoreHasUndoneStaysUndoneOnceThatClusterHasRun`.

**Cost.** None. If the restored cluster's folder is lost too, nothing shows what it had undone, or applied. That is the assumption of promise B10.

## After a restore that was thrown away (default-5)

Found by a model that attacked this fix with real processes.

**How it showed.** A first restore was deleted unused. A second undid a bad rule, and ran. A third brought that rule back, so a sale that had been `met` was `broken`, and the second cluster could start again.

**Cause.** The old folder's `tokens-successor` still named the deleted one, and no restore noted itself in a lineage that had a link missing.

**Fix.** A restore notes itself beside the last folder that is still there. The deleted cluster may have revoked any token, so the new one's `tokens-of-backup` then lists all of the original's. Later restores keep only those that it kept.

**Test.** `RestoredTokensTest.aRestoreThatWasThrownAwayHidesNoLaterOneAndLetsNoTokenBackIn`.

**Cost.** None.

**What is left.** The lineage begins in the folder that the backup was made from. Once that is deleted, restores of its backups do not find each other.
