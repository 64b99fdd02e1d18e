# restored-broker: after a broker was put back from a copy, messages were skipped with no gap

**Found by.** A model that tested the fix of W106.

**How it showed.** A broker's folder was put back while the cluster was stopped, and producers wrote past the saved offset. Twice, 41 of 200 paid sales were `broken`.

**Cause.** A start from the copy makes the same leader epoch as the start after the copy did. The saved offset and epoch are both valid in the new log.

**Fix.** `ReadMessages` saves, with each offset, a checksum of the last message that was read and the newest timestamp of all that were. A broker that was replaced can be reached only by a new connection. So whenever the consumer has made one, the reader drops what it has fetched, and `ReplacedMessages` reads that message again. If it differs, there is a gap.

After any loss, the reader now goes back to the first committed message with a newer timestamp, which it cannot have read. Before, a log that had become shorter was read on from its end, so the triggers in its new messages got no verdict. The reproduction now gives 202 `met` of 202.

**Test.** `TopicReadingTest.aReaderGoesBackToTheNewMessagesOfABrokerThatWasPutBackFromACopy`, with a new reader, one that kept running, and a shorter log. `UnseenTopicTimeTest` checks what a successor knows.

**Cost.** About 15 bytes for each offset in version 7 of the journal. After each new connection, a second consumer fetches once from each partition, and up to 8 MiB are fetched again.

**Limits.** Replacements that come before the first newer timestamp are covered by the gap, but not read. Offsets from before the upgrade have no checksum until their partition's next message.

**Also considered.** To compare only after a seek misses a connector that was paused meanwhile. Kafka's index of timestamps alone would lead back too far, since it also has aborted messages and the markers of transactions.
