# Verdicts were late because a wait was paid twice

A model found it in campaigns of the crossed simulator, where about two healthy seeds in 20,000 had a verdict at 503 to 620 ms. None was wrong. A log of each seed's frames showed three causes.

| seeds | cause | fix |
| --- | --- | --- |
| 81016642, 93004157, 93007209 | A relayed reply missed its hub's round, or came from a node that the round did not wait for. It then waited for all of the next round, up to 97 ms, or for a whole gathering | `Rounds` passes it on within 10 ms. It breaks into each round only once, so an overloaded hub has one more pass a round at most |
| 81003788, 93007534, 93013639 | An instance was asked about again while it was two epochs old. A job took that for fresh, so the batch waited for a turn again | Only a job of the newest epoch counts as fresh |
| 1285 | Without global rules, news of an ended epoch may wait 2 s. What was waiting when the first such rule came went on waiting | `Pacing.awaitEnds` sends it |

We traced the second cause only in its first seed. The same change put the other two on time.

**Cost.** On Meridian with 300 nodes at 500 events a second and `--disks sites`, the first fix took late verdicts from 21,600 to 16,200, for 3.5% more messages. That was before it was bounded to once a round. On 40 nodes it changed nothing.

**Tests.** `CrossedTest.aSeedThatWasLateIsOnTime` and `RoundsTest.aReplyThatComesInTheMidstOfTheNextRoundBreaksIntoThatOnce`.
