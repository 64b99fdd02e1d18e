# K16: messages that replaced a lost tail were not read if their timestamps were old

**Found by.** A model, as a limit of [an earlier fix](restored-broker-skips-messages.md).

**How it showed.** After a broker was put back from a copy, reading went on at the first message with a newer timestamp than all that were read. What producers had kept meanwhile may be older. A gap covered it, but its triggers got no verdict.

**Fix.** A broker begins a new leadership when it starts. So if another message has the offset of the last that was read, every message of that one's leadership is new. If the log is shorter, or the leadership older, so is every message of the present one. The reader goes back to where that began, or to the first newer timestamp if that comes sooner.

A last message that is only missing shows nothing of the kind, since compaction may have removed it.

**Test.** The topics `older` and `shorter-older` in `TopicReadingTest.aReaderGoesBackToTheNewMessagesOfABrokerThatWasPutBackFromACopy`.

**What is left.** If the restored broker starts twice before the connector looks, the timestamps alone decide about the messages of its first start. They look just like those of a start before the copy, and only a checksum of every leadership that was read could tell. An offset from before format level 7 has no checksum until its partition's next message.

**Cost.** Two more requests after a loss.
