# K97: a node counted for good as a reader of every journal that it had ever read

**Fixed while the hub stays.** The model that built [the trimming of each journal](../trimming-each-journal.md) listed it.

**How it showed.** A node that was away kept a journal from being trimmed, though the only rule by which it had read that journal was long removed.

**Cause.** `JournalReach` only ever added readers, since a stored instance can outlast many versions.

**Fix.** For earlier versions it keeps the last epoch that their instances can read: the version's end, and the sum of the rule's windows. A claim that is beyond that by more than the longest look-back no longer counts for that journal. The claim alone would not do, since that of a stored instance is its cursor, and not its epoch.

**What is left.** A new hub has no claim of a node that is away, and counts it from epoch 0. A rule with no deadline still counts for good. A dead node that is retired holds journals until it is closed, [on purpose](retired-closes.md). `JournalClaimsTest.evenOnceItsHubHasRestarted` shows the first, as **K97-rest**.

The new hub could take the node's oldest open instance from its partition instead. That was weighed, and not built. It needs a new answer of the log, and a node's claim also covers rows that it salvages or copies again. A claim that is too late makes instances `undecided`, which is worse than a journal that grows.

**Cost.** A hub keeps a number for each pair of places, where it kept a bit for each node. That was not measured.

**Tests.** `JournalClaimsTest.norThoseThatOnlyItsFormerRulesRead`, and for the bound `unlessTheirInstancesCanStillBeOpen`.
