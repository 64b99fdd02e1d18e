# H63: every version keeps its rules for ever

**Still open.** Every process keeps the rules of every version, and the plan or the triggers of each version that has open instances. A change of the texts or uuids that rules name keeps a table of them all, at about 1 MiB for 20,000. No limit covers [that](../../docs/limits.md#rules), and no change is refused for it. Among 5,000 rules, a thousand changes of a large group take about 1 GiB. A way round: make several changes in one `apply`, and give the processes a larger heap.

Found while writing the fix for [H62](h62-every-version-kept-its-plan.md), on real processes.

**How it showed.** With Meridian's 5,000 rules, the live heap of each process still grows with every change, by [these amounts](../../docs/limits.md#rules). At that rate a heap of 400 MiB lasts for fewer than 400 changes of a large group. No run has gone that far.

**Cause.** A `Rulebook` holds each version's `RuleSet`: its packed text, its list of rules, and the rules that it changed. A start builds them all again. The plans of versions that have instances in memory have no share of the heap either.

**Why it is open.** A version is logged as a patch to the one before, so to build one again takes all its predecessors. Subscribers, the catalog, the metrics and the hubs each read the rules of every version. A bound needs a point before which versions are forgotten, in the log's snapshots and in subscriptions, which is a change of formats.

**Test.** `OldVersionsTest.rulesThatWereChangedAreNotKeptForEver`, which is expected to fail.
