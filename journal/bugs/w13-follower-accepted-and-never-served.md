# W13: followers got 200, and then neither a verdict nor an error

Found by the review of `79f4c43`.

**How it showed.** On a healthy cluster, 120 subscribers followed the log at three nodes. The leaders had room for 53. The other 67 got 200 and nothing more.

**Cause.** A leader's 429 or 401 counted as a replica that is down, and a followed read tries those for ever, behind its keep-alives.

**Fix.** Only a leader now says 429 to a relayed read, and that ends the read: with 429, or cut short if it has begun. A 401 is tried again, since the token file may be on its way,
and is the reason given when the partition is [reported missing](w14-subscriber-stays-on-a-cut-off-process.md). The Java subscriber, which never gives up, warns while it is turned away.

**Tests.** `SubscriptionTest.aLeaderWithNoRoomEndsEvenAReadThatWouldWaitForEver`, `RelayedReadsTest`.

**Cost.** A follower whose partition fails over to a leader with no room loses its stream, where it used to keep the other partitions.
