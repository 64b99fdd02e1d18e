# W4: a change of rules gave up instances that the events decide

Found by the review of `79f4c43`.

**How it showed.** A routine change logged 81,861 of 100,000 provable `broken` as `undecided`, while `status` named no rule. Seed 1312 of `changing_healthy` showed the same.

**Cause.** An owner abandoned a changed or removed rule's instances if one of them had been 300 ms late, in the minute before the change or at any time after it.

**Fix.** Lateness plays no part any more. A change may name rules to `abandon`. The names are part of the change's logged bytes, so every monitor that has the
version has the request, and `Plans.isAbandoned` is a function of the log alone. It covers each form of the rule that was changed or removed by then.
Instances in the spill store are brought back to be ended, and a new leader asks nothing for those that are abandoned.

At first an instance outside memory could end only by being opened, which takes room. If another rule kept all the room, as after a failover to a small heap, 3,067 of 5,000
abandoned instances stayed open. `EventOwner.endAbandoned` now ends them where they are, from the journal or the checkpoint.

Seed 1312 was then right, but 736 ms late. Its rule was costly for a bad reason: in every turn an instance unfolded its whole past, for up to 30 million units of work, found the
residual too large and threw it away. `Progression` now stops unfolding after 200,000 units, and leaves the rest for a later turn.

**Tests.** `AbandoningTest`, whose cases all fail on the old code, and that seed in `SimulatorTest`. The hostile simulations, `SettlerHeapTest`, `SmallHeapTest` and the fault check's
`hot-key` and `dense-windows` now ask for what they used to get unasked, within the same limits.

**Cost.** `verdict-records` is version 5. Removing a costly rule no longer frees its nodes unless the operator adds `--abandon`.
