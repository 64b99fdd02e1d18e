# P56: a few verdicts of the new core were late among healthy nodes

**Still open.** Under the new core, a few verdicts miss five epochs though all nodes are healthy, by up to 1.5 epochs: at a settler whose room for batches is full, in the first epoch of a large cluster, and with journals and the log spread over sites on few cores. No test shows it.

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

## What is left

P56 stays open for these.

| where | what was late | what is known |
| --- | --- | --- |
| `parcels` at full size | 169 verdicts, at up to 652 ms | A log of the frames shows the office that they ask handing back hundreds of batches a second, so one of its rooms is full. A batch that comes before the office has its epoch then waits 300 ms. Most rows of those batches read a state in one epoch, but a few long ones keep the whole batch in the room. Owners could ask such states in a batch of their own, or a settler could drop the rows that are over. Neither is built, and the late instances were not followed through that log |
| `ads` at full size | 42 verdicts, at up to 533 ms; the slowest is of epoch 0 | Not traced. The slowest verdict of `647c8a0b` there takes 549 ms |
| `simulate --core new --mode language_healthy --seed 1171` | one, at 528 ms | Not traced |

The fault check's run was not repeated. A changed rule's open instances are asked again, and are now overdue, so some of its verdicts may have been of this kind.
But its processes were also short of cores, and between sites there is little slack: in its quiet stretches the 99th percentile was 0.42 to 0.47 s.
