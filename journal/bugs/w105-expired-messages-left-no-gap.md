# W105: messages that expired while the cluster was down left no gap

**Found by.** A model that tested Kafka sources at e2d2d397.

**How it showed.** With `"idle": "cut"`, 20 of 22 paid sales were `broken`.

**Cause.** With no record after the loss, its gap ended at the writers' clock. That is a lower bound of their time, and after an outage it still shows the time of the stop.

**Fix.** An idle partition ends a loss at the node's own time, plus the lateness. All losses end in `TopicSource.endOfLossMs`, and the source throws if a partition gets further while its loss has no end.

**Test.** `UnseenTopicTimeTest.messagesThatExpireWhileTheClusterIsDownAreAGapThoughNoneFollows`.

**Cost.** None.
