# A failover was taken for an outage of the brokers

**Found by.** The fault check's scenario `kafka`, seed 579586, after the fix of [W104](w104-an-outage-of-the-brokers-was-sealed.md).

**How it showed.** After the leader of a topic's node was killed, verdicts were up to 10.9 s late, where 5 s are promised.

**Cause.** Only the leader's reader asked the brokers anything. So nobody saw them during a failover, and the successor gave producers twice that time to connect again.

**Fix.** Each connector has a `BrokerWatch` for each topic that it may have to read, which asks five times a second, whoever leads. A post says for how long that watch has had answers with no break of over a second. Only the time before that counts as an outage.

With that alone, the same seed failed `back-in-time` again, with 7.1 s: the new leader took 4 s to its first seal. So a connector that stands by now reads the topic's end once, to load its classes, and a reader connects before it fetches. The next run held `back-in-time`, with 3.8 s. Both ran on four busy cores, under different loads from other work, so they do not show what each change gains.

That run failed `on-time-again` after every process was killed. Its topics were sealed up to the present 43 s after the kill. But a source over HTTP sealed 67 s of epochs at once 23 s later, and its node's verdicts took 8.6 s more, for [a cause in the default core](light-epochs-waited-for-a-hub-that-had-been-behind.md).

**Test.** `UnseenTopicTimeTest.aFailoverIsNoOutageAsFarAsTheNextReaderWatchedTheBrokers`, and `TopicReadingTest.aWatchVouchesOnlyForTheTimeSinceTheBrokersLastOutage`.

**Cost.** About 20 small requests a second to the brokers, for each topic and machine. If the successor's connector was down too, the wait remains.

**Also considered.** To leave out the wait after every failover would seal a time in which the brokers were down together with the leader.
