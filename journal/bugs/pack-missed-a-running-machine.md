# `pack` missed a running machine

**Found by** a model that tested restores at 20de3307. In a restored cluster, after `certs --revoke a`, `pack` said that a's machine did not run.

**Cause.** It asked only the machine's first process, whose certificate it now refused.

**Fix.** An answer from any of the machine's processes will do. If the revoked one is the only one, it still takes `--without-data`, as the refusal says.

**Test.** `TwoClustersTest.itsMachineIsPackedAgainThoughOnlySomeOfItsProcessesAnswer`.
