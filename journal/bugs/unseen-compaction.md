# Compaction that was turned on and off unseen left no gap

**How it showed.** By reading. The connector asks for `cleanup.policy` after each fetch, so it missed a policy that came and went while it was down. Its consumer passed over the removed records in silence.

**Cause.** A consumer hides every hole in the offsets, and transactions leave holes too: one for each marker, and one for each aborted record.

**Fix.** Markers and aborted records stay in the log until it is compacted. So where a fetch has a hole, `RemovedRecords` fetches the same offsets as stored batches, and reads their headers. Records were removed if a batch is missing, has fewer records than offsets, or is committed and was not read. The last catches a consumer that read another replica. The part then says so, and the node ends all that is unsealed as a gap, as it does for compaction that it sees. A new cluster also looks at the 1,000 offsets before its start.

| option | why not |
| --- | --- |
| Every hole is a loss | Every transaction would leave a gap |
| A second consumer, of uncommitted records | It hides markers too, so a hole of one offset stays in doubt |
| Look only at what was written while nobody watched | That leaves the assumption that no compaction fits between two looks |
| A gap for each hole, up to the next record | One post for each hole: a compacted backlog would take hours |
| Have the node told once, by the topic's description | A post that is lost in a failover would take the gap with it |

These were weighed by reasoning.

**Cost.** A topic without transactions has no holes, and pays nothing. With transactions its batches are fetched twice, though not unpacked twice, and a post waits for one more round trip to each leader. The gap lasts until the compacted part has been read.

**Tests.** `TopicReadingTest` compacts a real broker's topic, and aborts a transaction. `DroppedRecordsTest` checks the gap.

One run of the fault check's `kafka` scenario, with seed 701818, **failed** `recovers` before its first fault: the writers never came within 2 s of the present. It had four cores of a machine with a load of about 80. All eight nodes' writers were 4 to 7 s behind in the median, those over HTTP too, which suggests starved cores but does not prove it. Its producers commit and abort transactions, and none of its 195,332 verdicts was `undecided`. It was not run again, so the second fetch has not been checked under faults.
