# K27: the old cluster could be started again after a restore

Recorded as an assumption when restores were built. A model tried again at 67d68aa7.

**How it showed.** After a restore, `up` on the old folder served, and acknowledged events that the new cluster lacked.

**Cause.** Nothing told the old processes. [The proof](../what-storage-must-assume.md#the-old-cluster-after-a-restore) that nothing can is about machines that the restore cannot reach. But it does reach the old cluster's folder in the commonest case, and already left a note there for later restores.

**Fix.** No process starts beside that note. The message names the file, for an operator who has given the restored cluster up. That covers every cluster of `up` whose folder is still in its place.

**What is open.** Machines that run from packs have their own folders, which a restore does not see.

| option, weighed by reading | trouble |
| --- | --- |
| `restore` tells the old machines | It demands that their processes have stopped, so nothing there listens |
| The new cluster keeps calling the old addresses, and tells whatever answers to stop | The old one serves before the first call arrives, and for ever if it is cut off. It would also have to obey a certificate that it does not know |
| A process asks an arbiter before it serves | The arbiter's loss stops every start, or else the restore |

**Tests.** `TwoClustersTest`. Its marked test now has an old cluster that the note has not reached.

**Cost.** Going back to the old cluster takes deleting one file.
