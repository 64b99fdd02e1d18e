# restored-broker: after a broker is put back from a copy, messages are skipped with no gap

**Still open.** `TopicReadingTest.aNewReaderNoticesThatTheBrokerWasPutBackFromACopy` shows it.

**Found by.** A model that tested the fix of W106.

**How it showed.** A broker's folder was put back while the cluster was stopped, and producers wrote past the saved offset. Twice, 41 of 200 paid sales were `broken`.

**Cause.** By reading: a start from the copy makes the same leader epoch as the start after the copy did. The saved offset and epoch are both valid in the new log.

**A fix that is left to try.** Save a digest of the last message that was read in `Offsets.Mark`, and read that message again after each seek. It changes the journal's format and the reader's protocol, and has not been tried.

**Also considered.** The time of the message before the offset could be compared with the partition's saved frontier. That needs no new format. But it misses replacements with older times, and takes a message that was skipped for its time for a loss.
