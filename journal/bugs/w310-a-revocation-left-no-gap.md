# W310: by arrival, a revocation could leave no gap

Found by a model that tested `67d68aa7`.

**How it showed.** A shipper was refused with 401 for 20 s, and up to half of its paid sales were `broken`. Either the leader's machine got the new file of tokens last, or a second shipper at the same address got its new token first.

**Cause.** Only the leader looked for revoked tokens, and only in its own file. It kept one token for each address.

**Fix.** `TokenWatch` keeps each token of a writer, and each that is lost needs a new one. A process that answers a post with 401 tells the leader the writer and the token's fingerprint. That counts only if this writer has lately posted with this token. [The options](../who-is-locked-out.md) have their own page.

**Test.** `LockedOutWritersTest`, in which the relay has a file of its own, and `TokenWatchTest`.

**Cost.** Version 13 of `journal` saves tokens under new keys, and the copy port has a new call. Two writers at one address that had a token each, and then share one, leave a gap until `skip`. A thief of a token who posts from its owner's address can keep a gap open until `skip`.
