# A version could start before the epochs that `apply` had checked

Suspected by a model that read the code at e2d2d397.

**How it showed.** It was not run on real processes.

**Cause.** `apply` refuses a rule that would read an added field or event in epochs that may lack it. It took the furthest node's epoch for the earliest start. But a node can be beyond every grant while its partition is away, and a version starts only after the grants.

**Fix.** The check goes by the earlier of the two.

**Tests.** `LateStartTest` covers the calculation only.

**Cost.** None was seen.
