# H32: an overtaken proposal blocked every later change of the rules

Found in a review of the fix for U10, in random runs.

**How it showed.** In 1 of 600 random runs with restores, delays and lost packets, no change was taken again until partition 0 failed over. Each was refused since another was under way.

**Cause.** Partition 0 [adopted a lost version](u10-a-restored-partition-judged-by-old-rules.md) just as a change was proposed, and then ignored the prepare, which was for the version before. That attempt was never open, so it never ran out of time.

**Fix.** A proposal ends as soon as its base is no longer the newest version. It is answered as stale, or as enacted if the adopted version has its text.

**Test.** `RuleChangeCoordinatorTest.aProposalEndsIfALostVersionIsAdoptedBeforeItIsPrepared`.

**Cost.** None.
