# A restore brought revoked tokens back

Found by a model that read the manual of e2d2d397, which said to revoke them again after the cluster had started.

**Cause.** A backup holds the tokens' hashes, and nothing in it can know what was revoked later.

**Fix.** A token is restored only if a later file still lists it. The backup notes where the cluster's folder kept its tokens, so the usual restore needs no option. Otherwise `--tokens` names a machine's copy. With no such file, no token is restored unless the operator gives `--none-revoked`. We did not refuse the restore then: the data matters more, and tokens can be made again.

**What is left.** If a cluster is restored, revokes a token, and is restored again from the first backup, the default file is the first cluster's. `restore` prints which file it used, and `--tokens` overrides it.

**Test.** `RestoredTokensTest`.

**Cost.** Backups of e2d2d397 have no note, so restoring one needs one of the two options for tokens to work.
