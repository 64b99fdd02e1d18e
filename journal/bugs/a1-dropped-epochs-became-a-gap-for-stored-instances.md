# A1: `--start now` made other rules' stored instances `undecided`

Found by a model that read [each place where knowledge is summarised](../where-knowledge-is-summarised.md). It was shown in the virtual cluster, and not with real processes.

**How it showed.** An instance of `eventually[0,400] capture(...) at b` was in the store, and `b` had answered for its first 200 epochs and dropped them. Then a rule that looks both far back and far ahead at `b` was started at once.
The old instance became `undecided`, though `b` had no gap and it should have been `broken`. With the usual settings this takes a rule that looks 600 epochs ahead or more. A late trigger that is older than the journal could do the same, by reading.

**Cause.** A journal reads its dropped epochs as a gap. That is a fact about when somebody asked, and not about the node. But `Heard` kept one set of gaps for each source, and applied it to all of an owner's stored rows.

**Fix.** A cursor already promises that the rows before its end have had every gap through its epochs. So a gap behind the cursor, which comes with the first answer for some rows, is kept for those rows and later ones alone.

**Options.** The owner could ask only from `RuleStarts.keptFrom` on, which changes no format. But journals often hold more, and a match there decides an instance today.

**Tests.** `DroppedEpochsTest`, at a node, a small group and keepers, with a restart; it also checks that a real gap still counts. `GoldenHeardTest` pins the row.

**Cost.** `state-store` 9, whose rows are those of version 8 unless they have such a gap. A store that has taken one under 0.3.0 keeps it for all its rows, since nothing tells it from a real gap.
