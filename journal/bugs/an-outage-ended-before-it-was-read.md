# An outage of the brokers ended before its records were read

**Found by.** A model that tested [the watch of the brokers](a-failover-was-taken-for-an-outage-of-kafka.md), which made it likely.

**How it showed.** The broker was down for 20 s, and the node had no leader until 45 s after that. Of two producers, one sent what it had kept 4 s after the other. Of 100 paid sales, 86 were `broken`.

**Cause.** The watch showed that the producers had had their time, so the first post ended the outage. The first producer's newer records then sealed it, while the second's lay a few posts further on. Before the watch, a backlog that took longer to read than the wait would have done the same.

**Fix.** Each post has the partitions' ends. An outage lasts until every partition is read to where it ended when the wait was over.

**Test.** `UnseenTopicTimeTest.anOutageLastsUntilWhatWasWrittenDuringItsWaitHasBeenRead`. Another case shows that an idle partition cannot make it last for ever.

**Cost.** The first verdicts after an outage wait until its backlog is read.

## A backlog that could not be saved before a seal

**Found by.** The model that made that fix, by reading. A model that tested clients showed that 200 messages suffice.

**How it showed.** With a real broker that was down for 31 s, one producer sent 300,000 kept events, and then another sent its 100 payments. Of 101 paid sales, 75 were `broken` and 17 `undecided`. With only 100 kept sales, and one message that could not be parsed before their payments, 96 were `broken`.

**Cause.** Beyond 200,000 unsealed events, or the room for open epochs, only a seal lets the source read on. So the outage ended there, and what was unread was taken to hold no kept record. The same happened if a partition waited for an idle one, or had halted at a bad record.

**Fix.** `BacklogScan` has the reader go on through the rest, saves none of it, and notes the times of the records that would be late. The source then reads on from its saved offsets, and seals only up to the oldest of those. Meanwhile its events wait in the journal, however many they are.
If the journal or the room for open epochs fills first, that record's second ends as a gap. Nothing of a scan is saved: the journal keeps the outage's start until its kept records are saved, so a successor scans again.

| option, not built | why not |
| --- | --- |
| end such a backlog as a gap | every long stop of the cluster would be undecided |
| save it all before a seal | a day's backlog fits in no journal |
| seal some minutes behind the reading | a producer may keep its records for longer |

**Test.** `BacklogScanTest`, of which six cases failed without the fix. Both runs above then gave 101 `met`, and so did one with a million events whose leader was killed during the scan. `TopicReadingTest` shows that a loss which a scan has passed over is reported again.
It replaces two cases of `UnseenTopicTimeTest` that no source could both pass. One wanted a seal before 300,000 of 800,000 records had been seen, and the other that the next record be in time, however old. The first seal is now due within as many posts as before, plus those of one scan.

**Cost.** After any stop with such a backlog, most of it is fetched and parsed twice, and the first verdicts wait for the scan. Messages that Kafka's retention deletes meanwhile are a gap. The scan's speed was not measured.
