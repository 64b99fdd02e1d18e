# H63: every version kept its rules for ever

**Still open, in part.** The compiled rules of old versions can now be collected. What still grows with each change is its patch, a summary, a sixty-fourth of a whole version, and each new question that its rules ask of a settler. A change of the texts or uuids that rules name keeps a table of them all, at about 1 MiB for 20,000. A new leader plans every version again, and the console's list of rules compiles them all. A way round: make several changes in one `apply`.

Found while writing the fix for [H62](h62-every-version-kept-its-plan.md), on real processes.

**How it showed.** With Meridian's 5,000 rules, the live heap of each process grew by up to 0.2 MiB with a change of one rule, and by 1 MiB with a change of a large group. At that rate a heap of 400 MiB lasts for fewer than 400 changes.

**Cause.** A `Rulebook` held each version's `RuleSet`: its packed text, its list of rules, and the rules that it changed.

**Fix.** `CompiledVersion` holds it softly, but for the last two and one in 64. A version is a patch to the one before, so it is made again from the nearest that is still there, in at most 63 steps. Subscribers, `status` and the like go through all versions, so they read a `RuleSetSummary`, which shares its names with the version before.
Rules that are made again are new objects. One map by identity, in `LoggedSince`, would have taken an unknown rule's window for 0, and now computes it.

**What was left.** To forget versions altogether needs a point before which they are gone from the log's snapshots and from subscriptions, though old verdicts still name them. Keeping each version's text, and compiling that alone, would have spared the steps, but kept a fifth of the memory.

**Tests.** In `OldVersionsTest`, `rulesThatWereChangedAreNotKeptForEver` holds a change of 2,000 rules to 80 bytes for each, and `andUnderRulesThatWereCollected` has a node come back to them. Nothing was measured again on real processes.

`norIsAnythingElseOfThem` shows what is left, as **H63**: 128 more changes of a single rule took 260 KB.
