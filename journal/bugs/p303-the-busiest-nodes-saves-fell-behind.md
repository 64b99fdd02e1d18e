# P303: the busiest nodes' saves fell half a minute behind

**Mended in part.** A model found it at 67d68aa7, at full size. It is the likely cause of K129 too, which nobody has run again.

**How it showed.** On full machines, the acknowledgements of the busiest nodes fell 27 s behind on an irregular workload, and up to 80 s on Meridian after a cold start. No thread of their processes had a fifth of a core.

**Cause.** A node saved one MiB at a time, and all the stages of that were in a row. So each wait for a core lowered the rate, until that was below the ledger's.

- The longest stage was to pack the copies and unpack them, which took 31% of those processes.
- A leader sent the first piece of a long command, and waited for its reply before it sent the rest.
- A ledger pipelined its backlog only after an answer that took under half a second, and never again after one failure. So a node that was slow got no second request.

**Fix.** [Packing has a budget of time](../packed-copies.md#a-leader-that-is-short-of-time), [a leader keeps more bytes on their way](../pipelining-appends.md#a-window-of-bytes), and [the ledger goes on pipelining](../pipelining-a-backlog.md#a-starved-node). The first page has the measurements, and what still limits a starved node.

**Cost.** While it is short of time, a node's copies take two to four times the bytes.

**Tests.** `ShortOfTimeTest`, `PackingBudgetTest`, `AppendWindowTest`, and `LedgerTest.oneFailureDoesNotEndThePipeliningOfALongBacklog`.
