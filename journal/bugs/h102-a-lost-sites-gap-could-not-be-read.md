# H102: a lost site's gap could not be read

Found by a model that tested the loss of a site at e2d2d397.

**How it showed.** In a cluster over 2.8 hours old, the replaced node acknowledged events and never judged again.

**Cause.** The gap was one batch of any length. The journal's reader applied the limit of 100,000 epochs that is meant for ledgers, and its writer did not.

**Fix.** The gap is saved in batches within that limit. The stored form reads any length, so a journal with such an entry heals. Its writer checks epochs and indexes with the reader's own code.

**Tests.** `StoredGapTest`, and `LostSiteTest.aLedgerGoesOnAfterTheGapAtAnyAgeAndAfterAnyNumberOfReplacements` for the path that writes it.

**Cost.** None.
