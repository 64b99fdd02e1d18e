# A revocation during a rotation deleted `revoked.crl`

Found by a model that tested `67d68aa7`.

**How it showed.** After `certs --rotate issue` and before `finish`, `certs --revoke` removed `revoked.crl`. Clients that are not ours had no list just when a key was known to be stolen.

**Cause.** `issue` overwrote the old authority's key, and a list must be signed by each authority that is trusted.

**Fix.** The old key stays as `former-ca.key` until `finish`, and signs only lists.

**Test.** `RevocationListTest.aRevocationInTheMiddleOfARotationIsListedForBothAuthorities`.

**Cost.** The old key is on disk for as long as its authority is trusted. A rotation that an earlier release took to `issue` still has no list after a revocation.
