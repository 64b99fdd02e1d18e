# H4: sixty requests about one busy key killed every replica

Found by the review of `79f4c43`.

**How it showed.** A ledger that was some seconds late sent 60 requests about a key with 300,000 events in their window. The processes ran out of heap, and so did their successors.

**Cause.** Each obligation got its own copy of the key's past. One copy was bounded if it came from the journal, and not at all if it came from memory. Nothing bounded their sum, at the settler, the router or the owner.

**Fix.** A `MatchRoom` counts the matches of all obligations: a settler has one for those that it holds back and one for those that it has yet to send, and each router has one. An owner allows its matches half the share of instances.
When a room is full, an obligation with fields ends as `TOO_LARGE`, and is [asked again for the settler to test](w11-a-hot-keys-past-never-got-its-verdict.md).
One with only counts waits at the settler. If it is reading the journal, it forgets what it has found and begins again later, so that the others can finish.
A router whose room is full gives counts back with `REPEAT`, once their owner has taken no answers for 0.6 s.

**Tests.** `SettlerHeapTest.manyRequestsAboutOneKeysPastShareOneRoom` and `manyCountsOfOneKeysLongPastShareOneRoom` weigh all three monitors while they answer,
and so does `aHubDoesNotPileUpCountsForAnOwnerThatHasPaused`.

With heaps of 3 GiB, 60 requests about 3.9 million acks had their verdicts in about 10 s.

**Cost.** Hubs give 1% of the heap to this. Counts that do not fit at once take several passes through the journal.

**A bug in the fix.** Counts waited for room in one queue. So one owner's backlog held up every other asker's counts of a long past, for as long as that owner was paused and then until
its backlog was sent: 24 s in the test. Now the askers take turns in `DeferredWatches`. If one has stopped reading while another waits, its unsent matches are dropped as `TOO_LARGE`, and it asks again.
`countsForAnOwnerThatHasPausedHoldUpNobodyElse` shows both. Owners that ask through one hub are one asker, and still share a queue.

**The counts where they are judged.** Counts take 16 bytes for each epoch that has a match. The monitor that judged an instance held all of them, and could only evict instances afterwards.
To add them up as they come would not do: an owner asks again from any watermark, so a sum over epochs on both sides of one would be counted twice or not at all.
Now the answer that takes them over the limit ends the obligation, and its readers [go on in slices](../mechanisms/default-core.md#a-window-that-does-not-fit), as blocks of `on epoch` do.
`theCountsOfOneObligationStayWithinTheHeap` and the two tests of `SlicedInstancesTest` that weigh a monitor failed before. The first has a heap of 1 MiB, so a search of the journal, which could always
take 1 MiB, now takes a quarter of a heap that small. With every third answer made to start slices of 5 to 40 epochs, the simulator found no verdict wrong, missing or doubled.

That costs a round trip for each slice, and sliced instances share no obligations. All the open rules of the event go at the pace of the slowest node of any of them, and give a fixed sentence as their evidence.
No format changed. Slices at first brought [three faults of their own](p19-sliced-instances-waited-for-an-absent-node.md).

**Slices.** A settler and a hub used to hold all the counts too. Now a watch that reads the journal sends what it has found whenever that fills its room, and goes on once it has left. It stays deferred,
so no watermark says which slices have come. If the node restarts, a router therefore gives the obligation back, and its owner drops them. `aSettlerAndAHubPassTheCountsOfOneObligationOnInSlices` and
`slicesAreCountedOnceThoughTheSettlersSuccessorSendsThemAgain` show both. Each slice costs a message. Counts that come from a history in memory still leave whole.

**A bug in the slices.** An asker dropped the whole answer of a cancelled obligation if its message had a false match. A first slice also says that the obligation is deferred, so the asker
took it for answered. The next slice then counted as a late match, or made the message unreadable, and the session started afresh. No verdict was wrong. The status is now kept.
`MultiplexerTest.theRestOfACancelledObligationIsReadThoughItsFirstSliceWasAFalseMatch` fails without that.

**With heaps of 3 GiB,** checked again from outside at `4bc91d4`: the 60 requests about 3.9 million acks were all met in about 10 s, and no process died.
