# A restore brought revoked tokens back

Found by a model that read the manual of e2d2d397, which said to revoke them again after the cluster had started.

**Cause.** A backup holds the tokens' hashes, and nothing in it can know what was revoked later.

**Fix.** A token is restored only if a later file still lists it. The backup notes where the cluster's folder kept its tokens, so the usual restore needs no option. Otherwise `--tokens` names a machine's copy. With no such file, no token is restored unless the operator gives `--none-revoked`. We did not refuse the restore then: the data matters more, and tokens can be made again.

**What the first fix missed,** as its author saw by reading. A cluster was restored, revoked a token, and was restored again from the same backup. The token worked again, since the first cluster's file still listed it.
A restore that is no trial now leaves `secrets/tokens-successor` in the folder whose place it takes. A later one follows those notes, leaves out what any of those clusters has dropped, and looks for each of those clusters' processes too.
If one of the files has gone, or the note cannot be written, nothing vouches for the tokens. A restore that never saw the first folder can leave no note in it, so that folder must not be brought back.
At first it kept only what every file listed. A model that tested this restored an older backup by mistake, and the next restore then lost a token that the older one had never had. So a restored cluster keeps its backup's list as `secrets/tokens-of-backup`.

**Test.** `RestoredTokensTest`.

**Cost.** Backups of e2d2d397 have no note, so restoring one needs one of the two options for tokens to work. So does a second restore, once the first one's folder is deleted.

A model that tested that copied a later token into the first restored cluster, and revoked it there. A second restore brought it back. A revocation now adds what it found listed to `secrets/tokens-of-backup`, which `RestoredTokensTest` shows.
