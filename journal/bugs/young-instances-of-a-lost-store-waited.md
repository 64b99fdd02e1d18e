# Young instances of a lost store waited to come of age

Found by the crossed simulator, in seed 76201982, which a model ran. The code is that of 0.3.0.

**How it showed.** A node lost its disk, and its ledger sent everything again and then paused. Seven instances that the saved events decided had no verdict until the ledgers closed.

**Cause.** They had gone to the store early, and so were on the log's shelf, where no other path looks. `Recopier` put them into the new store. But rows are asked about only as far as the copying of epochs has come, and that waited until those were 300 epochs old.

**Fix.** The copying goes at least as far as anything has been shelved.

**Test.** `CrossedTest.youngInstancesOfALostStoreAreAskedAgainWhileTheLedgersPause`.
