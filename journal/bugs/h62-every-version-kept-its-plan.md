# H62: every version of the rules kept its plan for ever

Found by a tester of the core, on real processes.

**How it showed.** With no fault and almost no events, an operator changed one number in one rule beside 30,000 others. Each change left 35 MiB in every process, and one with 400 MiB ran out of heap at version 10.

**Cause.** Nothing dropped a version's plan, its trigger index, its tables of verdict counts or its map of rules by name. Sessions' dictionaries of templates, the measured costs of joins and the record of sent subformulas held parts of plans too.

**Fix.** Plans, trigger indexes and the counter's tables are held by soft references (`Reclaimable`), and made again on demand. The last two plans are held strongly. Verdicts are counted by a rule's name, and of each version only the names that it ends are kept.

Joins and queries are compared by identity, so parts of two compilations of one version must never meet. No code has to judge when a version is finished: every join refers to its plan, so the collector cannot take a plan while any such part is in use.
What outlives instances now names those parts by number (`DetachedTemplate`, `SentSubformulas`) or holds them weakly. No encoding changed.

A second tester showed that this made a healthy node's verdicts up to 2 s late, beside 30,000 rules. The verdict of an old instance had its trigger index made again, and `explain` its plan.
So a pending set keeps the triggers of each version in which it has open instances, and `explain` does without a plan that has gone (`aVersionWithAnOpenInstanceKeepsItsTriggers`, and the case after it).
That at first made records unreadable, as `ExactlyOnceTest` showed: their coder told versions apart by the identity of their triggers. It now goes by their numbers.
A third tester had a settler compile an old plan, for the constants that an answer is coded by, which took seconds. Sessions then held the plans of their open obligations, and a fourth tester ran a settler out of heap with those.
That was undone. A version's `Constants` now outlive its plan instead (`norForTheConstantsThatAnAnswerIsCodedBy`).
A fifth ran a node out of heap with one such table for each version, so equal ones are now kept once. A change that alters them still keeps a whole table, which is part of H63.

**Test.** `OldVersionsTest.aChangeOfOneRuleKeepsNoPlanOfTheOthers`: a version kept 1,118 bytes for each rule, and now keeps 38. The tester's case lives through all its 45 changes.
The simulator's tests of changes and restores also passed once with no plan held strongly and a collection running all the time, which had them compile plans again over 900 times.

**Cost.** A monitor that needs a collected plan compiles it on its own thread, which takes seconds for 30,000 rules. By reading, that is left after a restore, for instances that had left memory, and at a settler or router that is asked something new under an old version. Old plans count as used heap until the collector takes them.

**Still open.** [H63](h63-every-version-keeps-its-rules.md).
