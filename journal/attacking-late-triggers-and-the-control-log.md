# Attacking late triggers, the control log and the console's counts

A model that did not write them tried these on real processes, recorded what clients sent and got back, and judged the record. Other tests shared the machine, so it judged no delays.

## What broke

| what happened | cause | fix and test |
| --- | --- | --- |
| A node's monitor failed again and again, and its events got no more verdicts | A rule was changed to `on epoch` and then removed, and a late event had triggered its first form. Only names whose last form had an event were kept, so it had no number | A name is kept if any form had an event. `FormerRulesTest.evenIfItLostItsEventBeforeItWasRemoved` |
| `explain` said `met` of a late trigger that was rightly `broken` | Only its journal says when it happened. With that away or trimmed, the story used the saved epoch and the rule's new form | The outcome is `unknown` if the log says that an earlier form judged it, or if such a story contradicts `broken`. `InvestigationTest` |
| `explain` refused a late instance whose rule had become `on epoch` | It looked only at the new form | It goes back to the last form with an event. `InvestigationTest` |
| The fault check's `upgrade` upgraded nothing without `--released`. With it, the other scenarios of `all` would have checked the earlier release | | The first is refused, and only `upgrade` uses the option |

The first was wrongly blamed on the restore in whose run it showed. An earlier run had the same changes, but the version without the rule lasted only three seconds there.

## What held

- **Late events across five versions.** Rules were removed, added again, changed, narrowed, moved to another node and abandoned, and events and a field were added. One run killed the node twice and the log's leader once. Another restored a backup of version 3, and had bursts of 9,000 late events.
  Of 15,573 and 124,772 verdicts, none that an event triggered was wrong, missing or repeated. `find` and the counts agreed with the log, and the Python and Java clients of `2ac8620d` named every verdict rightly.
- **Verdicts that a late match could only confirm.** 5,050 random formulas had counts, sums, `before`, `after`, `some`, `every`, `from`, `until` and `since`, at two nodes. Triggers and matches came late. A third of the runs used the store, and two thirds had failovers.
  None of 722,294 decided verdicts differed from that of the sorted events. With one sign in `Boundary` turned round, 116 of 16,838 did.
- **`lose-site` with 150 nodes** and local journals, which shared six JVMs with the log. Meanwhile 50 other nodes closed, the rules changed, and each surviving replica of the control log was killed once. All 1,300 verdicts came, once and right.
- **Counts.** Once the ledgers rested they were exact, after each of the log's processes was killed. With a retention of 1 MiB they were never too high, and said that old verdicts were deleted. Paging through 2,958 failures gave each once, even across a restart of all three processes.
- **`rules apply --dry-run`** exited as the real command did for 11 changes, of which 8 were refused.
- **The fault check's `upgrade`** from `2ac8620d`, with seed 5, changes of rules and 51,588 instances: every promise held.

## What was read

- The three proofs in [late triggers](bugs/late-trigger-undecided.md#what-the-saved-events-do-not-decide) hold for what batches save today. The first and the third do not show that no design could decide more, since one could save more.
- The tunings that the fault check and the simulator lost with the old core were read by that core alone. The simulator still throws the same dice for them. `roll` changes a setting that the engine reads.

## What is left

- A rule that was added gives `undecided` for a late event from before it, where there should be no instance. One run had over 9,000 of those.
- By its code, `find` lists no instance of a former rule for an event that is late by arrival. It lists none that is `met` while the node does not answer.
- Not tried: the console in a browser, a real Alertmanager, and `lose-site` with many replicated journals.
