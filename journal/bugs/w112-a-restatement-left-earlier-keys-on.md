# W112: a restating record left earlier keys on

**Found by** a model that tested sources at e2d2d397. A login 80 ms before a reset gave a false `met`.

**Cause.** A batch restates as its epoch begins, and the record became that flag.

**Fix.** Posts keep the order of their changes of states. If the flag would leave a key on that is off, the epoch is a gap. A gap for any earlier change was rejected, since a busy node would never have known states.

**Cost and limits.** In that case states are unknown until the next restatement, though the records decide. An exact answer needs batches that restate in mid-epoch.

**Test.** `CoverageTest`.
