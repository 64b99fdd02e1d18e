# Limits at ingest, and bounded evidence

**The problem.** An outside attack killed the cluster for good with legal input. One event with 16 MB of text broke 250 rules, and
all three replicas of the log died, again after each restart. One epoch of 17 million events killed each replica of its journal in turn.
320 MB of texts wrote 3.3 GB of log, and left a rule on two other nodes up to 27 s behind. All figures below are single runs of real
processes, on a shared machine of 32 cores. That other rule is called the canary.

## Evidence

| option | outcome |
| --- | --- |
| replace a long text by its digest at ingest | not built. It would bound keys, journals and evidence at once, but the language is to gain `like`, which needs the text |
| store an event once for all its verdicts | not built. A block must be readable alone, and one copy of 16 MB is still the ledger's choice |
| cut texts as an instance is decided | chosen. The same 320 MB write 2 MiB of log, the canary stays within 5 epochs, and the log's processes stay near 200 MiB |

We expected long keys to need work of their own, and they did not: the stall was all in the log. With 60 keys of 1 MB in each of
three epochs, matched at another node, the canary was at most 4 epochs behind, and 8 when they were the keys of a state.

## What runs out

Events, bytes and instances run out separately, so each has a limit. Instances are the easy one to miss: 10,000 small events that
break 400 rules cost the log more than 500,000 that break one.

The journal's leader decides, after it has dropped what is saved already, so sending again is never refused. It keeps no new state
on disk: a new leader measures the open epoch from the journal.

| with heaps of 2,300 MiB | node | log | outcome |
| --- | --- | --- | --- |
| 3 epochs of 500,000 events, two rules, 1.5 million broken | 1,140 MiB | 420 MiB | all judged |
| 3 epochs of 500,000 events and 4 million instances, all broken | 1,450 MiB | 800 MiB | all judged; the canary was up to 7 s late |
| 4 epochs of 4 million instances with 127 bytes of evidence, all broken by one seal | 2,200 MiB | | **all three replicas of the log died** |
| the same, after the change below | 1,260 MiB | 1,200 MiB | all judged; the canary was up to 22 s late |

The third row was our wrong guess: we had thought that a bound on an epoch bounded the log. But many epochs can be decided at once,
their record compresses to almost nothing, and the log kept all the blocks of one command in memory. Now a full block goes to the disk
at once. The node was near its own end, with a reason string for each of 16 million failures, and now shares equal ones.
What is left is delay: a partition applies one record at a time, so a flood of failures makes the other nodes of that partition late.

The defaults against `one-settler` at full size: its settler's largest epoch had 96,510 events, 3 MiB and 15,859 instances, and the
busiest region's triggered 26,426. Three times that is within every limit.

**Counting instances** means finding each event's rules twice. That takes 48 ns an event at that settler and 131 at the region, or 5 ms
for 100,000. We built a cheaper upper bound, with an exact count only where it would refuse, and took it out again: the only bound at
hand is all the rules of an event's type, which Meridian's busy nodes would pass in ordinary epochs.

## A full disk

A journal refused every batch once its disk was nearly full. But journals grow because some ledger is silent, and the cure, a gap for
that ledger, is a batch too. Batches without events now pass. On a file system of 500 MiB, ingest stopped at 244 MiB free, the gap was
taken, and all 104 waiting verdicts came. Filling it to the last byte for ten seconds killed no process.
