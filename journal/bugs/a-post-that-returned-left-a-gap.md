# A post that was sent again and saved can leave a gap

**Open. No test in the build shows it.** Found at `299ac1fe` by a model that did not write [the signs of loss](../signs-of-loss.md), in [the check at half way](../the-check-at-half-way.md).

```sh
./faultcheck/run --scenario features --only storm-posts --seed 583161
```

Every writer sent each post until it was acknowledged. Yet 468 of 71,801 instances were `undecided`, for one gap at each of two nodes. So `verdicts-are-right` and `reasons-are-true` failed.
No `met` or `broken` was wrong, and no instance lacked its verdict. One run of `dacec842` with that seed held, with no `undecided`. But a seed does not fix the timing.

The journals show which doubts were saved. They do not show which request made each, so the causes are inferred. Each cause gives such a gap on `TestNode`, with the node of `DoubtsTest.steady`.

| node | its journal | likely cause | on `TestNode` | since |
| --- | --- | --- | --- | --- |
| s0 | A doubt with no marks, over all 4 s that were open | A request was cut short before one record had been read. No later post can withdraw such a doubt | Tell it of `salvage("")` after `wasCutShort()`: 31 epochs are a gap | `13182fe4`. Before, such a request left no doubt |
| r2 | A doubt about a post of 0.24 s was saved, withdrawn, and saved again | The leader refused an old attempt after the new one was saved. `GuessedWriters.refused` takes every mark for missing, where `refusedEarlier` looks in the open epochs | `post` a record, then `refuse` it: its epoch is a gap | `dacec842` or earlier |

The first is the price of a gap for a post that is cut short and then dropped. But the writer had no answer, and the promises already assume that it sends again. A few epochs of gap cost more than their length, since a state is unknown after them: `primary` was for nine seconds.

For the second, the leader could look in its open epochs too. It must not take a mark in an ended epoch for found, since the unread rest of that post may be new. This was not tried.

**A way round.** [Exact writers](../../docs/sources.md#choose-a-kind) leave no doubts.
