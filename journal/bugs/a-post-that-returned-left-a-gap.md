# A post that was sent again and saved can leave a gap

**Fixed for a post that was read whole, that a process passed on, or that has a digest. Open for another that its writer cuts short before its first record.** Found at `299ac1fe` by a model that did not write [the signs of loss](../signs-of-loss.md), in [the check at half way](../the-check-at-half-way.md).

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

Without an `Idempotency-Key`, nothing tells that post from another. In one run the headers arrive, the connection ends, and the post is sent again. In the other it is dropped, and the next post is as long. So to spare the first run its gap would give the second a false verdict, and the gap stays.
To spare a post with a key [was tried, and not kept](#a-post-with-a-key-not-kept). One that a process passes on [now is](#a-post-that-is-passed-on-fixed).

**The second is fixed.** A leader takes a refused post for saved if it has read all of it, and knows its key or the id of each of up to 4,096 records. Marks alone would not do, since a new record may lie between old ones, or in a part that was not read. `DroppedPostsTest` has these cases.

**A way round.** [Exact writers](../../docs/sources.md#choose-a-kind) leave no doubts.

**Since then.** One run of that seed with this fix had 59,746 instances, and no wrong or `undecided` verdict. It failed `on-time-again` on four cores that were fully busy, with waits of up to 7.6 s, and was not repeated. It does not show that a post was cut short.

## A post that is passed on: fixed

A model that wrote none of this asked which faults of `PostsUnderFaultsTest` could leave a gap. Its writers' times have no holes, and they send each post until it is saved. That leaves the post that is cut short. The JDK's client sends the headers of a streamed request by themselves. So a process that is killed between its two writes, or paused there until it gives up, leaves the leader with no record. This was found by reading, and no run of that test has shown it.

| option | outcome |
| --- | --- |
| no doubt about a post that was passed on | Not built. Its writer gets no answer, and may drop it |
| a digest of the body in a header | Not built. The leader would have to digest every post, and could not know one that returns in parts |
| the first 2 KiB of the body in a header | Kept. The leader goes on as if those had arrived. It adds up to 2.7 KB to each post that is passed on |

`RefusedPostsTest` has the case. A post whose first event ends after those bytes, one that a leader refuses with an unread part and has saved before, and a writer's own request that ends before its first record, still leave the gap.

## A post with a key: not kept

A post that was cut short before its first good record got a doubt with the mark of its writer and its `Idempotency-Key`. A saved post with the same key withdrew it. A leader also remembered its last 4,096 keys, since the news of an old attempt often comes after the new one. If it saw a key come twice with new events, it trusted none for the rest of its term.

That passed its own tests. The argument was that a false verdict needs a writer that drops a failed post, which the promises assume away. But such a post is a gap today, and one key for all posts is harmless today, since the body counts too.
A model that did not write it then got a false `broken` on real processes, in both of two failovers. Its writer sent one fixed key to a source with an `id`, and dropped a post that was cut short. The successor had seen no key twice, so the next post withdrew the doubt. The change was left out whole.

| option | outcome |
| --- | --- |
| Save that a key was reused | Not built. The first post with a fixed key still looks unique |
| Trust keys only at a source with no `id`, where the manual demands unique ones | Not built. It would still turn a gap into a false verdict for a writer whose mistake costs nothing today |
| The key and the body's length | Not built. Among thousands of posts some have any length |
| A `Content-Digest` header, checked against the post that returns | Not built. It needs no trust, and so is the sound way. But writers would have to add it |

## By its digest: fixed

The last option is now built, and the Python client sends the header. A post of which no record was read gets a doubt whose mark is 64 bits of its stated SHA-256 and its key, if it has one. A post that is taken withdraws that only if its body really has that digest, so one value for all posts withdraws nothing. A leader also remembers its last 1,024 checked digests, for news of an old attempt that comes after the new one.

**Cost.** One SHA-256 of each body that states one, at the writer and at the leader, and 8 bytes in a notice. The time was not measured.

**Still a gap.** A post that is refused for want of memory before its headers are looked at, and old news that reaches a later leader, or comes after 1,024 further posts. So is a post with no digest, which `RefusedPostsTest` shows as **K40-rest**.

**Test.** `RefusedPostsTest.aPostThatIsCutShortIsKnownByItsDigestOnlyIfThatIsRight`, in both orders, with the right body, with another under the same header, and with an equal one of another key.
