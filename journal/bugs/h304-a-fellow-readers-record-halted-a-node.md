# H304: a record of a retired or new member halted a node that shares its topic

**Found by.** A model that replaced a member of a group at 67d68aa7.

**How it showed.** One change replaced `south` with `west`. Each then halted at the other's first record.

**Cause.** A node knew only those that had been in its group beside it. Any other name made a record bad.

**Fix.** A node passes over the records of every node that reads the same topic, or did before it was retired. Any other name still halts it, since nobody would save that record.

**Test.** `SourceChangeTest.aMemberAndTheOneThatReplacesItPassOverEachOthersRecords`.

**Cost.** None.
