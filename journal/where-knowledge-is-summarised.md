# Where knowledge is summarised

W301 came from a summary that was right for the forms of rule that its author had in mind. So a model read the places in `planner`, `logic` and `engine` that summarise, cap, filter or skip knowledge.
It asked of each which forms may rely on it, and whether something unknown can pass for empty there. **These judgements are by reading.** Only the row for `Heard` was tried, and it was [a bug](bugs/a1-dropped-epochs-became-a-gap-for-stored-instances.md).
No further way to a false verdict was found then. The simulator later showed one, in the row for `MemberStream`.

## `planner` and `logic`

| Place | What it leaves out | Who may rely on it, and why |
| --- | --- | --- |
| `Request.need` | All but one match, or counts, or nodes | `ANY` only for one plain use at one epoch. Order, a second use or a sliding window raise the need. Conditions get `NODES`. |
| `Lookup.isDueAtEnd` | Silence before the window's end | Only one unordered count at one epoch. A mistake would delay. |
| `Lookup.waitsForAllNodesAlike` | Each node's own deadline | Only plain counts. All else gets lanes by default. |
| `Report.merge`, `EpochTotal` | Single events of an epoch | Only if every use of the atom is one summary of one field, and the owner tests nothing. Order against the trigger is tested by the settler first. |
| `Facts.heard`, `LateNodes` | Punctual nodes | All forms, since every late node is listed. A new slot starts as unanswered. |
| `NodeGaps`, and the sets of `LateNodes` | Nothing | All forms. `SlotFacts.gapsAround` gives the shared gaps of only the epochs that its caller names. A reader that ignored a stretch's set would take its gap to be at every node. `EvaluatorTest` compares them with single gaps. |
| `NodeCounts` | Nothing for events | It refuses sums of events. With sums of a state, the whole place counts as late. |
| `Folding` | Settled epochs | All forms. It cuts at the least watermark, turns a gap into "unknown", and divides no total. |

## `hub`

| Place | What it leaves out | Who may rely on it, and why |
| --- | --- | --- |
| `Laggards` | Names beyond a cap | All forms: the common epoch waits for those that are not named. |
| `MergedCoverage`, `LateList` | Members' own epochs | All forms: each member below the common epoch is listed. |
| `Legs` | Epochs outside a leg | All forms. The feed's leg covers them, and a join comes before any coverage is published. |
| `Findings` | Which node matched | Needs up to `COUNTS`. `AskedRows` raises the need for stored rows, which have a cursor for each node. |
| `MergedBatch` | Equal obligations | Only with the same question, key, arguments and window. |
| `Rendezvous`, `FedKeys`, `FedEvents` | Old keys, and all fields | A row that begins before what is kept is forwarded, or waits for a pass. Its batch is told nothing meanwhile. A pass takes no row that ends after it. A row with tests is asked at the member. |
| `FedStates` | Keys that are off, and busy keys | Each feed begins with a reset. A busy key is asked at its node, from an epoch in which it was off. |
| `Agenda`, `Group` | Visits to batches for which no due epoch was passed | All forms: a mistake would delay. A gap is published once, so it counts as passing all epochs from its first on. |
| `Closes` | Which route told of a close | All forms, since a close holds for every asker. Dropped epochs do not, and stay with their route. |
| `OutgoingBatch` | A router's answers, once it has handed the batch back | All forms: they stay true, and are forgotten before the next asking's first. |
| `Flow` | Nothing | It chooses only the route. |

## `settler`

| Place | What it leaves out | Who may rely on it, and why |
| --- | --- | --- |
| `KeyIndex`, `Scan` | Evicted segments | A missing epoch has no segment, and is read again. |
| `Segment.groupsOf` | Stripes of other routers' keys | A feed's keys are one range, and every stripe that overlaps it is walked. |
| `SegmentFilter` | Segments without a key | All forms. A short prefix bypasses it, and gaps are read apart. |
| `KeyedBatch` | Counts, or later matches | By the row's need. |
| `Allowances` | Tests of a hot key | The row is declined or its batch becomes patient, and is never answered as empty. |
| `Join`, `OpenBatch.skipTo` | Epochs without a hit | A gap or a restatement wakes every batch. |
| `JournalReader` | Dropped epochs | They are a gap. That is safe, but true only for whoever asks then: see `Heard`. |
| `StateHistory` | Shed and forgotten epochs | Forgotten ones are unknown, and to read shed ones is an error. An added state trusted [too old a restatement](bugs/core-2-old-restatement-and-an-added-state.md), and [one that did not know its events](bugs/a-resent-restatement-turns-a-new-state-off.md). |

## `live`, `shapes` and `catchup`

| Place | What it leaves out | Who may rely on it, and why |
| --- | --- | --- |
| `Outlooks`, `Glance` | The trigger, gaps, and which node answered | Only rules with no glossary, away from epoch 0. A need is met by the least node. Where nodes count one by one and are out of step, the evaluator looks, unless it has found that as many late nodes rule a proof out. A mistake there would delay. |
| `Balance` | Ranges | One linear comparison of sums of required fields. It says only "met", and only with no gap. |
| `Asks`, `SharedRows` | Separate obligations | Each reader cuts out its own window. A row that needs one match, or takes totals, is shared only with an equal window. |
| `AskedBatch.copyTo` | Nothing | Coverage is cut at the obligation's end, and has all late nodes. |
| `RunningTotals` | Epochs of matches | Counts and conditions with bounded windows, by node, and never across the edge of a window. |
| `SendWindow`, `WaitingSearches` | Instances, for a time | They stay open in the pending set, and hold the journal. A receipt is an ordinary answer, with the coverage that the router has. A mistake would delay. |
| `AbsenceProbes`, `Census` | Single instances | They choose only when instances are opened, and those ask everything again. A mistake would delay. |
| `Horizon`, `JobLookups.fold` | Later and earlier epochs | Later ones are unanswered. Earlier ones are read only through the residual. |

## `durable`

| Place | What it leaves out | Who may rely on it, and why |
| --- | --- | --- |
| `Heard` | For whom a gap was told | **A bug, now fixed.** One rule's dropped epochs became a gap for all stored instances. |
| `MemberStream`, `Tap`, `RepeatFilter` | What a node has told before | **A bug, now fixed.** A node that has [lost its journal](bugs/stored-instances-took-lost-epochs-for-silence.md) answers a second question otherwise. Every answer's gaps count, and a state goes on from what the node says now. |
| `MemberStream` | A reset, for the keys that its own epoch sets | **A bug, now fixed.** A row was [told the reset and never the value](bugs/seeds-that-are-late-or-slow.md#two-of-10000-further-seeds). The visit of each such key tells its rows. |
| `StoredFacts` | One keeper's matches | Each node's count from the keeper that is further. A member that was left out has answered nothing. |
| `GroupFrontier`, `KeepersFrontiers` | Nothing | The rows that both keepers have told the same, until either's next news. `KeepersFrontiersTest` compares them with a naive twin. |
| `Crossings`, `AskedSources.active` | Deadlines that no member has passed, and sources with no news | A mistake would delay. A new monitor reads all, and each save stirs all. |
| `PastSearch` | Questions to closed members alone | A member counts as answered only by the hubs' coverage or its own. |
| `Deadlines`, `Judge.setDeadlines` | Wake-ups | A mistake would delay. A close or a change of rules reviews all rows, and so does a gap unless `RowSummary` says that it can bring no verdict forward. |
| `HeardGaps`, `RowSummary` | Old gaps | Only those before the first epoch that any stored row reads. A later row is told all its gaps with its first answer. |
| `WaitingMatches` | Matches beyond a horizon | Those epochs are unanswered, which is safe for all forms. The journals keep what their steps will read. It withholds no verdict only for the forms of `AwaitedNode`, and while that node is behind, so nothing else waits. |
| `SpilledMatches` | Matches that would outgrow the heap | Their slot is unanswered from the first such epoch on, for the instance and all its steps, and the instance counts as folded. |
| `ToldPast` | Epochs that an earlier search of the same row has told | Only through the least epoch that all nodes had answered for. Their gaps are kept for the answer that includes the row. |
| `Differences`, `RepeatFilter` | Values that a key had already | A node leaves out only a value that it knew in the epoch before. An owner leaves out only the row's own last value. |
| `BusyKeys` | Obligations of decided instances | They are released only once the log has their verdicts. |
| `StoredFolding` | Spent matches | Read only through the residual. With no deadline, the epochs from the trigger's on stay apart. |
| `ShareFilter`, `FilterRollout` | Keys with no row | A row's past is searched only once its filter is in force. Gaps are not filtered. |
| `RecentKeys`, `SoughtKeys` | The search of a new row's past | Only for events, in epochs for which every member has fed every key. |
| Prefixes | Most of a key | They match too much, never too little, and a witness is checked. |
| `Feed.skipSilence`, `SatisfiedRows` | Silent epochs, and satisfied rows | Only with no match or gap since the cursor, and only once the owner has saved the match. |
| `KeyTotals` | Epochs of matches | One whole window at one node. A stored row takes totals only of a window that ends with its trigger, and then counts as folded. |
| `EventHistory.gaps` | Which index has the gap, and a window's later gaps | See below. Later gaps are left out only for a row that needs one match or takes totals, which reads its window as a whole. Order against the trigger divides that in three. |

**The lead on `EventHistory.gaps`.** It reports one index's unknown epochs for a whole batch. Those are either real gaps, which all indexes share, or epochs that the journal has dropped.
No instance in the heap whose rule has waited for its history reads a dropped epoch, so the gap touches none of their windows. The settler would report the same gap without the store.
So the lead is harmless there. But stored instances do outlive the epochs that they have read, which is how the bug in `Heard` was found.

## `global` and `late`

| Place | What it leaves out | Who may rely on it, and why |
| --- | --- | --- |
| `EpochRule.firstToJudge` | Instances with no news | Any match, gap or move of any node's epoch lowers it. |
| `SlotReader.addUpIfLarge` | Single events | As for `Report.merge`, in epochs that all nodes have answered for. |
| `OutgrownRules` | All that comes after a rule has stopped reading | Its coverage stops too, so later epochs are unanswered. No checkpoint is made from it, and no instance ends for its rule's retirement meanwhile. |
| The floors of stored steps | Epochs before a floor | **A bug, now fixed.** A state there [read as off](bugs/a-step-read-a-state-as-off-before-its-floor.md). It is now unknown, as events are. |
| `KeptPast` | Epochs before a floor | Events there are unknown. **A state there reads as off**, so this rests on `StepReach` alone. No case was found in which it reads too little. |
| `LateGossip`, `LateIndex` | Fields of old late events | One with no fields may match anything. To spare a verdict whose facts have no match in its epochs [was undone](bugs/k37-spans-of-late-events.md#why-it-was-undone). |
| `Boundary` | Late events that cross no boundary | A form that is not a plain window has one at each epoch. A twin crosses none, so counts and sums have one for twins over all their epochs. |
| `Relocation` | Nothing | It moves only exact events in unfolded facts. The rest stay doubted. A sum that one is taken from keeps its row, unless the rest is 0 and no amount can be negative. |

## Not read

`session` and the codecs of `protocol`; `Slab`, `SlabBatch` and `ParkedInstances`; `StateRows` and `StateReplay`; `DurableSettler`, `ObligationTable`, `NewsSchedule`, `StepOrder` and `Salvager`; `StandingBatch`; `LateTriggers` and `FormerRules`; `explain`.

## Doubts that are left

- A hub gives a route's gaps to every batch on that route. A global rule's standing batch could so hear of epochs that another rule found dropped, if both have a row forwarded in one round. It would give a needless `undecided`, and was not tried.
- The floor of a global rule's step that reads a state is the one place where "not asked" is not "unknown" by default.
