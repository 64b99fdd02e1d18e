# Long-lived instances are late after a hub's leader changes

**Still open.** Under the new core, verdicts of instances with distant deadlines can be 5 to 7 s late after each change of a hub's leader. That breaks [promise D6](../../docs/promises.md#delay-and-traffic), which allows 5 s. The fault check showed it. `FailoverTest` shows a smaller case, which the default core judges within 2.5 s and the new one does not.

[Checking sums, sources and growth from outside](../checking-sums-sources-and-growth.md) has the run.
