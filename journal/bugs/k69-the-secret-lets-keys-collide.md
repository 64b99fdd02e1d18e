# K69: whoever knows `digest_secret` can make two keys collide

The [bound on false matches](../mechanisms/new-core-keys-and-heaps.md#the-chance-of-a-wrong-verdict) assumes that the secret is unknown. It is in every deployment file and backup. A model worked out what knowing it gives. **It is open.**

**How it shows.** Both hashes are polynomials, so their collisions form a lattice. Reducing one of 18 dimensions took 0.3 s in Python, and gave two texts of 800 characters with one digest. An event with one such key would pass for a match of the other. That was shown on `KeyDigest` alone, not on a cluster.
It takes the secret, and the power to choose long keys of events. The holder of a ledger's token gains little, since that can send the true key too.

| option | why not |
| --- | --- |
| SHA-256, cut to 96 bits | a collision would take 2^48 tries. Speed is no obstacle: 75 ns for a short key, against 64 today, in one run on busy cores. But stores and checkpoints know keys only by their digests, and the journals may have dropped the events. So it can serve only new clusters, as a second kind of digest. See below |
| keep the secret out of `deployment.json` | every machine and every backup still needs it |
| change the secret | the same stored digests forbid it |

**Test.** `KeyDigestTest.whoeverKnowsTheSecretCannotMakeTwoKeysCollide` (`K69`).

**An attempt.** [A patch](k69-sha-256.patch) puts SHA-256 in place of both hashes, and keeps the series and serials. The forged key no longer collides, and the other properties in `KeyDigestTest` hold. But `digestsThatAreStoredNeverChange` and the samples of checkpoints fail: an upgraded node would not find its stored keys, which means false verdicts for everybody.
So it needs a kind of digest in the deployment file, in backups and in the nine classes that make digests, and would protect no existing cluster. That was not built.
