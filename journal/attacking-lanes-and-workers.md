# Attacking lanes, workers and leaner replication

A model that wrote none of them attacked [hubs' lanes](lanes-of-a-hub.md), [a node's workers](a-node-on-several-cores.md) and the changes that wake fewer threads in replication. It found no wrong, missing or repeated verdict in them, and no data race. It also traced an earlier failure of the fault check to its cause, and so came on an older defect.

## Runs

All had real processes on four cores of an overloaded machine. The build had early forms of all three, though the changes to replication were not kept. It also had a trial patch: `Workers.USUAL_LEAST_WORK` was 0, so that even a quiet node used its workers, and the tasks that ran on other threads were counted. The logs showed 256 to over 4,096 such tasks at each node that was looked at.
An added operator kept setting the lanes to 0, 1, 2 or 4.

| run | lanes set; started | instances | result |
| --- | --- | --- | --- |
| `hubs`, seed 589068: 6 nodes in 2 sites, with orders, logins, loans, counts and 16 changes of the rules. Hubs were killed, paused, cut off and parted | 29; 60 | 265,717 | every promise held |
| `quick`, seed 415361: bursts of 8,000, logins, money and 17 changes of the rules. A node's leader was killed, a hub paused, and then everything killed | 33; 27 | 1,290,559 | **Failed on time**, in four checks, from before the first fault. Every other check held, and the lead was handed back |
| five sources, with rules at a group of three and deadlines of 4 s and 40 s. A third of the refunds were posted late, with a time before their sale's. A hub was killed | 6; 24 | 2,700 | the counts of each rule's verdicts were exact, with none `undecided` |

The second run had the cores 100% busy in every healthy spell, with no optimising compiler and more load than the suite gives `quick`. It was not run again, so it shows nothing about how soon a failover ends.

The third is the only one in which late events cross a lane's threads. A refund that counted in the epoch in which it was saved would have given a false verdict.

## What was read

- **Lanes:** what `Obligations` work out on first use, `Answers` that a session keeps for echoes, the order of late events and answers, leases that reach a lane late, and its start and close.
- **Workers:** outlooks, vocabularies, the journal's cache and translations, `routeTo`, all that the owner calls on the durable path, and what a settler's replies reach.
- **Replication:** a follower still replies only after its sync, and a match index rises only with such a reply. Every path that fails to get the sender's turn wakes its thread.

## A paused leader of the control log held sources up twice

`kafka --mapped`, seed 126218, had [failed on time](mapping-records.md). Its record shows that the system was at fault, and neither the mappings nor Kafka:

| second | what happened |
| --- | --- |
| 85.9 | the process that led the control log was paused |
| 87.0 to 90.2 | both sources over HTTP stayed `retry` behind, as they do when any process falls silent |
| 88.0 | the control log had another leader, which answered from about 90.3 |
| 88.9 | the last word on which events are declared was 4 s old, so four posts with a record to pass over were refused |
| 90.2 to 93.2 | the sources waited a second `retry`, for those refusals |

A word is renewed when it is a second old, so it outlasts a failover of only 3 s, whereas grants allow for 5 s. Busy cores make such a failover likelier.

| option | result |
| --- | --- |
| `Schemas.LATELY_MS` at 6 s | The same seed then kept every promise, on cores over 90% busy. No post was refused for the control log, and the worst delay in that pause fell from 6.2 s to 3.4 s. It was not kept at first, for the reason below |
| hold the post back in place of refusing it | not tried, since a source cannot see a post that hangs |

The word's age also bounded [how long a new rule could lose its first triggers](bugs/a-rule-started-where-its-triggers-were-passed-over.md#records-that-came-just-after-the-commit). A longer word would have widened that. Now that it is closed, a word lasts 6 s. One run of the same seed, on four cores that were 76% to 100% busy, then kept every promise for 113,289 instances. The worst delay in that pause was 3.3 s.

## The fault check's own changes

Without `--mapped`, `oracle.py` allows what it did before, and `checks.py` has one more check. With it, an instance that a gap leaves undecided must get that verdict. One whose window ends after the record does may be `undecided` even if no gap touches it, so a needless `undecided` among those would pass.
