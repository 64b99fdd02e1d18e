# H17: subscribers within their quota filled the heap after many changes of the rules

Found by the review of `79f4c43`.

**How it showed.** With 5,000 rules in 150 versions, 45 followers killed a process of 3 GiB.

**Cause.** Every read decoded and kept its own copy of every version, with the names of all its rules: about 70 MB, where it was counted as 1.6 MiB.

**Fix.** The reads of a process share one copy of each version, and versions share their names. A read keeps only references.

**Test.** `SubscriptionTest.readsShareOneCopyOfEachVersionAndVersionsShareTheirNames`.

**Cost.** A comparison for each version as a read begins. Every read is still sent every version.
