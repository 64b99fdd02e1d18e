# W109: an old time hid the messages before it

**Found by.** A model that tested Kafka sources at e2d2d397.

**How it showed.** A new cluster skipped 20 payments whose Kafka timestamps were an hour old. And one repeat after 20 deleted payments ended their gap. Each made 20 of 20 sales `broken`.

**Cause.** Both took one time as a bound for all earlier messages. But a timestamp may be older than the time in its message, and the time in a repeat or an undeclared record may be older than the lateness without any sign.

**Fix.** Both times must agree. `FirstOffsets` reads backwards from the place that the timestamps give, until 1,000 offsets in a row are old by their own times too. A loss is ended only by a record that takes its partition further, and at the later of its timestamp and its time, to which `repeats_within` is added if it has an id. It never ends later than `max_ahead` after it was noticed. The same code serves a topic that is made again, an added partition and `skip --as gap`.

**Test.** `UnseenTopicTimeTest.anOldRecordAfterALossDoesNotEndItsGap`, and `TopicReadingTest.aNewClusterBeginsByTheTimesInTheMessagesThoughTheirTimestampsAreOld`. Two older tests keep their assertions on where a gap ends, with inputs that still prove that end: `KafkaTest` gives its messages old timestamps, and `TopicSourceTest` puts a record without an id after its loss.

**Cost.** Gaps are longer. In history that was copied into a topic with new timestamps, a loss lasts until the time of the copy.

**Also considered.** Reading every topic from its start needs no assumption, but a week of history would delay the first verdict by hours, and any old message that does not parse would halt it. Ending every loss at the present would leave a whole backlog undecided.
