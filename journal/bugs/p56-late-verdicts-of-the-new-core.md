# P56: a few verdicts of the new core were late among healthy nodes

**Still open.** Under the new core, a few verdicts miss five epochs though all nodes are healthy: by 4 ms in the first epoch of a large cluster, and by up to three epochs with `journal: sites` on slow disks. `HubLimitsTest.withNoPatienceVerdictsAreOnTimeThoughCommitsAreSlow` shows the cause of the second, and is expected to fail on the new core. No small test shows the first.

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
Every wait for company counts from the journal's commit, however long that took, and the new core ignores `patience_percent`. So with `journal: sites` a commit that takes about 110 ms longer than usual makes verdicts late.
