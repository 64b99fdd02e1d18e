# Explaining on the new core

## The problem

`explain` and `find` were refused under `--core new`. They lived in `monitor`, which is to be deleted, and read its plans, its progression and its checkpoints. They also knew only the basic forms.

## Decisions

- **One teller, and a small part for each core.** The search, the reading of journals, the widening of a story and its notes moved to `engine.explain`. A core gives an `ExplainedRule`, a `Proof` and a `StateReader`.
  Using `logic` for the default core too would have left less code, but it folds a residual only where windows are over, so that core's stories would have read differently.
  With the old core go `OldProof`, `OldStateReader` and `SentParts`, and the choices in `Investigation`, `Cluster.stateReaders`, `BacktestSources` and `LateReply`.
- **A lookup still names no rule.** Naming a rule and a version would have let a node use the planner's own filter, but a node that had not heard of that version could not answer.
  So a general test travels as a `Term`, with the trigger's values filled in, and `Conditions` judges it. Testing at the asker was the other option. It would spend a node's 2,048 matches on events that fail.
- **Further steps are found before the replay.** The teller asks, extends the plan by the events that came back, and asks again until nothing is new. Extending it epoch by epoch would take a round trip for each event.
- **The facts are made anew for each step of a story.** That is quadratic in the matches, which are bounded. Only the 200 steps that are shown are folded and printed.
- **Small states are kept as far back as the journal.** We had assumed that the checkpoint reaches back as far as the journal. It forgets all before the cluster's low watermark, which may be seconds ago.
  Reading the journal again does not help a key that was set long ago, such as a primary. Keeping ten minutes of a state with a key for each payment would fill the heap. So a history of at most 4,096 values is kept,
  and a larger one is read again from the journal. What neither gives is reported as not kept, and never as `undecided`.
- **A stored row is the last resort.** It is asked only if the story is `unknown` and the log gave no verdict. A row's matches may be merged, folded away or stop at the first, so they are not listed as if they were all.
  Rows are keyed by entry and users know the index, so the row is found by bisection. `find` would need an index of triggers by value, or a scan of the store off the monitor's thread.
- **`find` does not guess at a cut text.** A hit's long texts are cut, so a `like` in a trigger cannot be judged from it.

## Checks

| check | result |
| --- | --- |
| 3,009 stories of the default core on 120 random seeds, with trimmed, open and silent journals, before and after the move | the same, byte for byte |
| the new core's stories against the oracle, on 150 seeds and 150 of all kinds | the same verdicts and epochs. The residuals that were compiled as rules had the same verdicts |
| up to 3,000 instances of each of the 20 conformance folders, with totals and bound events | the expected verdicts, and the expected epochs where a folder gives them |

The time of a story was not measured.
