# W7: nodes judged by a version of the rules that a restore had undone

Found by the review of `79f4c43`.

**How it showed.** The log was put back under running nodes, which undid version 2, and another version 2 was applied. Twenty of twenty paid sales were `broken`.

**Cause.** A version was named by its number alone, and a restore frees numbers. The process's cache of plans gave the undone plan for the new version.
The same held for ingest's triggers, for the residuals in a node's checkpoint, and for a monitor that had heard of the undone version and had sent no record since.

**Fix.** Each version has an id, a digest of its change, its epochs and the id before it. Whatever can outlive the log goes by that:

- the caches of plans and of triggers;
- a checkpoint, whose instances are not loaded under another version, but read from the journal again;
- the request for a lease, and the [check of each lease](w9-a-quiet-node-missed-a-restore.md) by a new hub. A monitor with an undone version is replaced;
- each record's check, and the message that first needs a version in a session, for the moment until then. A record's check has 16 bits, so one in 65,536
  that were made under an undone version, overtake the check of their lease and can still be decoded would be taken.

**Tests.** In `RestoreTest`: `aNewVersionIsNotTakenForTheUndoneOneOfItsNumber`, `nodesThatHaveOnlyHeardOfAnUndoneVersionForgetIt`,
`soDoesOneThatSleptUntilAnotherHadItsNumber` and `theResidualsOfAnUndoneVersionAreNotLoaded`.

**Cost.** The formats `verdict-records`, `checkpoint` and `monitor-packets` changed. A saved triggering event takes one more byte, and a session 31 more bits for each version.
