# A harder simulator, and the new core's guards

## The problem

The last rewrite gave wrong verdicts that the simulator missed. The new core passed its first 2,600 seeds, which could mean either that
it was right or that the simulator could not see its mistakes. So the simulator got new faults, and each of 28 guards was taken out to see
whether anything noticed.

## What was added, and what each found

The new faults are in new modes, with their own dice, so that every known seed keeps its rules and faults. journal/mechanisms/simulator.md lists them.

| addition | found |
| --- | --- |
| `harsh` | A state's feed that began before a node's kept history was told that all was unknown. If that answer ended just before the history, the true values never followed, and decidable instances became `undecided`. 2 of 200 seeds. One of them shrank to old kinds of fault: what it needed was rules about states at a group under many faults. `ForgottenStatesTest` |
| `late_start` | With an unknown past, an instance could be folded, ask again and be folded again without end. `FoldingEndsTest` |
| fresh `rendezvous` seeds | An owner that lost its only store asked again about epochs that it had let its peers trim, and logged `undecided`. This was predicted by reading, and then met in 2 of 120 seeds. `DurablePathTest` |
| the reported case of H1 on the new core | After a pause of 60 s the hubs had not caught up 150 s later, since resumed instances were parked again before a slow hub could answer. `ReportedCostsTest` |

Random traces are too small to reach any of the engine's bounds. Half of the runs in bad weather therefore use `CatchUpLimits.TINY`. The bounds of
settlers, hubs, sessions and the store are still constants. Some campaigns ran on a scratch build in which those were cut to a few rows, which no test does.

The reported case of H19 fails on the new core, but so does its control, in which no new question is asked. The case prices a unit of work, and the new core
counts about twice as many for an event. Priced so that the node is 88% busy beforehand, as the report says, it passes. Both forms are kept.

## The guards

`tools/guards.txt` has the code of each, and `tools/remove-guards` repeats the experiment. Each got 40 s of seeds on one core. `GuardsTest` has the seeds that failed,
and the cases written for the guards that no seed missed. A seed stops testing its guard if the engine's timing changes enough, so run the tool after a large change.

| guard | what fails without it |
| --- | --- |
| `trim-for-all` | `harsh` 1002: wrong |
| `ask-again` | `harsh` 1001: missing |
| `resume-after-answers` | `rendezvous` 1003: wrong |
| `void-hub-answers` | `rendezvous` 2001: wrong |
| `ask-hub-again` | `harsh` 1005: missing |
| `cancel-lost-session` | `harsh` 1006: wrong |
| `lost-trigger` | `losses` 1005: a monitor fails |
| `await-lost-epochs` | `harsh` 2003: wrong |
| `late-members-global` | `harsh` 1001: wrong |
| `states-first` | `groups` 2005: a monitor fails |
| `wake-on-gap` | `harsh` 2003: an instance oversleeps |
| `store-after-log` | `harsh` 1001: missing |
| `fed-from` | `rendezvous` 2001: wrong |
| `restore-states` | `harsh` 2004: wrong |
| `late-members` | `harsh` 1002: wrong |
| `earlier-gaps` | `rendezvous` 2001: wrong |
| `keep-parked` | `harsh` 2001: a monitor fails |
| `hub-residuals` | `siege` 2057: wrong |
| `keep-look-back` | `harsh` 2094: wrong |
| `trim-after-log` | `siege` 2057: a monitor fails |
| `hub-trim-after-log` | no seed; now `aVerdictThatTheLogNeverGotIsFoundAgain` |
| `trim-after-checkpoint` | no seed; now `aStateOutlivesACheckpointThatWasNeverSaved` |
| `follow-versions`, `wake-at-close` | no seed; now `aRemovedRuleWithNoDeadlineEndsItsInstancesAndFreesTheJournals` |
| `store-serves-cursor` | no seed; now `aSettlerWithAnOldStoreIsAskedAgainForWhatThatLacks` |
| `brief-successor` | no seed; now `aHubLearnsOfTheEpochsThatEndedWhileItWasAway` |
| `keep-for-local-store` | no seed; `DurablePathTest.anOwnerWhoseOnlyDiskIsLostFindsThePastStillAtItsPeers` |
| `no-match-twice` | **nothing**: neither the seeds nor `DurablePathTest` |

The live path added a draw to the simulator, which gave every seed another run. The pinned seeds still passed, but many no longer reached their guards, so they were found again.
The named tests in the last rows were not tried again without their guards.

A first case for `hub-trim-after-log` passed without the guard. With one partition a slow log holds back the nodes' watermarks too, which hides the hub's.

The list was made by reading the engine once, and is not every guard. It has none of the codecs' checks.

## Each guard against the tests that CI runs

Many changes later, a model took each of the 47 guards of the engine out again, and ran the pinned seeds, the first 199 crossed seeds and the named tests. Five had gone stale:

| guard | what was wrong | now |
| --- | --- | --- |
| `keep-parked` | Its text had come to stand five times in its file, and the first was no guard | A longer text, which `harsh` 2001 catches. The tool refuses a text that stands twice |
| `hub-residuals` | Without that line every hub failed at once, which showed nothing | Only the residuals are left out, and `siege` 1114 is wrong |
| `states-first` | Its seed no longer reached it | `groups` 2008 |
| `follow-versions` | The test's instance now takes the live path, and 200 s of seeds found nothing | The test also has a rule with steps |
| `keep-for-local-store` | Its test passed without it, and 200 s of seeds found nothing | `anOwnerWithOneDiskKeepsItsPeersFromTrimmingWhatItHasStored` |

All 47 are now caught, `no-match-twice` too, by `harsh` 2003. Without `fence-records`, the fault check's run `fence` still fails.
