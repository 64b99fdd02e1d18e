# P201: no process warmed up in three sites

Found by a model that ran 400 nodes in four sites, at 2ac8620d. All 424 processes started cold.

**Cause.** `JitWarmup` placed its cluster on one machine with the real settings, and journals of the kind `sites` refuse that. It also kept the incarnation of a restored cluster, with which a new control log halts.

**Fix.** It takes `replicated` for `sites`, which runs the same code, and no incarnation.

**Test.** `JitWarmupTest` now rehearses with both settings.
