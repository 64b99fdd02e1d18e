# A second restore brought back a change that the first had undone

Suspected by a model that read the code at 67d68aa7, and shown by another.

**How it showed.** A mistaken version of the rules was undone by `restore --without-later-rules`. That cluster gave ten `met`, and was lost before its first backup. A plain `restore` took the mistaken version from the first cluster's folder, and the same events were `broken`.

**Cause.** Every folder of the lineage was a witness, and the longest history won.

**Fix.** Once a restored cluster has run, or been packed, its predecessors' folders and backups no longer count. `restore` says so, and `--rules` still takes them. One that has never run overrides nothing, so a restore can be repeated with other options.

**Test.** `RestoredRulesTest.aVersionThatARestoreHasUndoneStaysUndoneOnceThatClusterHasRun`.

**Cost.** None. If the restored cluster's folder is lost too, nothing shows what it had undone, or applied. That is the assumption of promise B10.
