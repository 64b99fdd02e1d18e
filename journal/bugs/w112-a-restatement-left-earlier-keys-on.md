# W112: a restating record left earlier keys on

**Found by** a model that tested sources at e2d2d397. A login 80 ms before a reset gave a false `met`.

**Cause.** A batch restates as its epoch begins, and the record became that flag.

**Fix.** A restatement is sorted among its epoch's events, and the batch says how many come before it. States pass over those. A first fix ended the epoch as a gap if a key would be left on, which gave `undecided` where the records decide.

**Cost.** Version 7 of the journal.

**Test.** `RestatementsTest`, and `CoverageTest.aRestatementUndoesOnlyTheChangesBeforeIt`, which replaces a test that wanted the gap.
