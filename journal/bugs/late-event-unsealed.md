# late-event-unsealed: verdicts missed a late event that was already acknowledged

Found by a model that tested the two cores at 00813cf4.

**How it showed.** A bank acknowledged a late payment and a late freeze. Three seconds later a till posted the sale, which was `broken` for want of a payment, and `met` as not frozen. It took a writer that posts seldom, or one failover of the bank.

**Cause.** Monitors learnt of a [late event](late-event.md) only when the epoch that holds it was sealed. And the news travelled only ahead of other messages, which a node that seals nothing does not send.

**Fix.** The journal's command for a post lists its late events, so every replica has them before the post is acknowledged. Monitors keep them in a second list until that epoch is sealed, and doubt by both lists. News now goes through the hubs by itself, and waits at most 200 ms at each step.

**Test.** `LateMatchesTest.aLateEventCountsBeforeItsEpochIsSealed`, `GoldenJournalTest.aPostsLateEventsAreKnownBeforeTheirSeal` and `SourceJournalTest`.

**Cost.** Version 8 of the journal. Each late event is stored and sent once more, and the second list can take another 4 MiB. While events keep coming late, a hub may send each idle peer five more packets a second.

An owner that the news has not reached can [still miss the event](late-event.md#why-no-design-can-do-better).
