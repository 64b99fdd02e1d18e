# P56: a few verdicts of the new core were late among healthy nodes

**Still open, in part.** A few verdicts miss five epochs though all nodes are healthy: by 4 ms in the first epoch of a large cluster, and on disks that are slow only now and then. No small test shows either. A journal that is always slow now [waits less](#slow-saves).

No verdict was wrong in any of these runs.

| where | what was late | cause |
| --- | --- | --- |
| one of 20,000 simulated seeds at `eca5f399`: 8119272 | one verdict, at 602 ms | a leap |
| `meridian` on 40 simulated nodes | 22 verdicts, at 501 ms | a false match, in the same epoch |
| a random workload on 40 simulated nodes | one, at 504 ms | probably a false match. A longer trace of it did not show it again |
| the fault check's `site-cut-spanning`, seed 210651, with 18 processes on four cores | 15, at 0.50 to 0.62 s, most while a change of rules was compiled | not found |

## The kind

An obligation was asked a second time just as its answer was due, and paid every wait for company again. A log of the seed's frames showed it within a minute.
Our guesses had been the handover to the store, and the rule's nesting. Both were wrong.

| why it was asked again | the mend | `AskedAgainTest` before, ms |
| --- | --- | --- |
| The owner's ledger sealed 137 empty epochs at once. By the owner's own epoch every window was overdue, so it parked its instances, probed, and asked again | a leap counts only once something follows it | 332 |
| A slab's last instances moved to a job at any time, which dropped the answer on its way. No seed had shown this | moves wait for the node's turn, when no answer is on its way | 300 |
| A prefix met a wrong key | an **overdue** batch and its first answer wait for nothing. A job's batches about old instances are overdue too | 450 |

Those times leave out saving, committing and serving, which take 70 to 120 ms.

## Three more causes

| where | before | cause | mend | after |
| --- | --- | --- | --- | --- |
| `parcels` at full size | 161 verdicts, at up to 652 ms | One office handed back 3,908 batches. Most of their rows read a state in one epoch, but a few long ones kept each whole batch in its room | Once a room is half full, a batch that is two thirds over is cut down to its open rows | at most 453 ms, and none handed back |
| `--mode language_healthy --seed 1171` | one, at 532 ms | A younger answer decided the instance while an older one was in its hub's round, so the record took the verdict for young | Cancelling such a batch counts as news of the last turn | on time |
| `ads` at full size | 38, at up to 547 ms, in the first second | Hubs forwarded 256 obligations of each flow to every member before they opened its feed. By estimate, that filled their links for over 100 ms | A feed's first answer does not wait for a whole round: 533 ms. It opens after 64 | 7, at up to 504 ms |

To give epoch 0 a turn of its own left one verdict of `ads` at 502 ms, and cost a sixth more packets in the first second. It is taken back.

## What is left

The seven verdicts of `ads` are late, and in a later run so was one of epoch 0 on `parcels`, at 501 ms. So is the fault check's `site-cut-spanning`: in a second run 127 verdicts were, and the median was 375 ms with no fault.
That run was not repeated after the change below.

## Slow saves

Every wait for company counted from the journal's commit, however long that took. So with `journal: sites` a commit that took about 110 ms longer than usual made verdicts late. The old core had a setting for that, `patience_percent`.

A monitor cannot know when an epoch ended, since epochs need not be times. But it can know how long its journal takes. To shorten only the record's wait by that would gain about 25 ms, by our reckoning: the long wait is that of an even epoch for the next one's turn.
So once eight saves running have each taken 70 ms or more, a node has a turn after every epoch, and its records wait an epoch less. `SaveTimes` decides that.

| simulated, with haste forced at every node | slowest verdict, ms | bytes an event | packets |
| --- | --- | --- | --- |
| Meridian, 24 nodes and 60,000 events a second | 393 to 268 | 4.10 to 5.63 | 1.8 times |
| `random` 9103, 24 nodes and 24,000 | 407 to 320 | 16.2 to 27.1 | 2.7 times |

That is dear, and would make an overload worse. So one quick save in eight ends it, and so do saves that all take over 300 ms. No run on real processes has had such disks.

`HubLimitsTest.verdictsAreOnTimeThoughCommitsAreSlow` used to set `patience_percent` to 0. It now tells its monitors of slow saves, and keeps its workload and its limit.
