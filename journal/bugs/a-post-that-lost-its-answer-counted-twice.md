# A post that had lost its answer counted twice

Found by a model that read the manual for [unsafe defaults](../unsafe-defaults.md#posts-with-no-id), as row 5.

**How it showed.** Only in the tests below. A source has times and no `id`, and a post has no key. The leader saves it and dies before it answers. The writer sends it again, as the manual says, and both copies count. So `count(...) <= 1` is `broken`.

**Cause.** Nothing tells a repeat from a twin, and both were taken for certain.

**Fix.** Both are still saved, and the second is marked as a possible repeat if the node has seen a fault that can lose an answer: a failover, a stall, an answer that took over a second, a silent process, or status 503 anywhere. That holds in the epochs that were open at the fault and have events with no id or key (`LostAnswers`). An event is marked there if an earlier post has one with the same time and fields, or if it is late.

The mark is that of a repeat by arrival, which may have happened an epoch earlier. So monitors needed no new kind of doubt, and no format changes. A count, a sum or an order that rests on the copy is `undecided`, and so is the copy's own instance.

| option, weighed by reading | trouble |
| --- | --- |
| Mark every twin | Two workers that charge one order are a healthy source, and the very thing that a rule about duplicates looks for |
| Save the copy as a late event of the next epoch | It pages, widens the lateness, and makes a state unknown |
| Move the copy to the front of its epoch, where late events stand | It would turn a state on before the triggers in between |
| Flag posts that come during a hold | A relay's death is noticed only after its writer has sent again |

**A wrong guess.** Marks are kept for an epoch's first events, so those before a copy get an empty one. That was first taken to mean "on time" everywhere. But a source by arrival writes the same for an event that was held up within its epoch, and three tests of `LateTriggersTest` failed. It now means that only before a copy.

**Tests.** `LostAnswersTest` for the marks, and `TwinPostsTest` for the verdicts.

**Cost.** True twins in the epochs of such a fault give `undecided` too. The triggers that precede a copy in its epoch leave the live path, and the node's peers pay what [any late event](../moving-late-matches.md#how-it-was-checked) costs them. None of that was measured.

**What no design can mend.** An answer that is lost on its way, with no fault that the cluster sees, leaves the bytes of two healthy twins. So does a copy that comes after its epoch and the wait for `retry` have ended. Only an `id` or a key helps there.

## What an attack on the fix found

Another model attacked it with real processes.

**A stall with no failover still counted a post twice.** All three replicas were paused for 1.5 s, as with a frozen machine. The writer gave up and sent again, and the leader woke to both copies in its sockets. `count(...) <= 1` was `broken` after 4 pauses of 4.
Neither answer seemed slow, since a post arrives only when it is read. And a doubt covered only the epochs that were open at the fault, which the first copy had not reached. Now each post that is taken while the source is waking from a stall casts that doubt. The test is `LostAnswersTest.soMayThoseOfAPostThatHadWaitedUnreadThroughAStall`.

**Triggers that preceded a copy were `undecided`, as if they had come late,** whatever their keys, if their rule tests `before` or `after`. The manual's rule against double refunds does. `LateTriggers` gave them up because a late event's place in its epoch is unknown, but these have their places. It now passes them over, and `LateMatches` doubts those that the copy can match. `TwinPostsTest` has the cases.

## The original alone would decide (twin-at-an-edge)

**Fixed, as the end of this page says.** A copy was said to have happened up to an epoch earlier. So it doubts every instance that it matches and whose window begins in its epoch, or that tests order there, even where its original proves the verdict. A payment that is sent again in the epoch of its sale makes `eventually[0,5s] paid(...)` `undecided`, which was `met` before the mark.
Monitors cannot tell a copy from an event that arrived in an outage, which has no original beside it. The cure is a kind of mark of its own, which changes the journal and what monitors pass on.

A model showed on real processes that the same mark misleads in the first epoch of a new version of the rules. The copy may then have happened under the former version, so it gets `undecided` from a rule that has been removed, though its original has no such instance. Three epochs later it gets none.
To take a copy beside an equal event for one of its own epoch was weighed, and left: a source by arrival gives that mark to an event that may truly be of the former version, and a new rule could then call it `broken`.

**Fix.** A copy now has that mark: no delay, and "may repeat". Monitors pass it on as an event whose earliest epoch is its own. So it crosses the edge of no window, and belongs to no former version. Where order matters it still lies inside a boundary. A count or a sum has one more boundary, over all its epochs, which holds only for copies, and for possible repeats that have lost their fields.
Both encodings had room for that, so only the meaning is new, in version 15 of the journal. Copies that were saved earlier keep the old mark and its doubts.

**Tests.** `theOriginalAloneMeetsAWindowThatBeginsInItsEpoch` and `aTwinInAVersionsFirstEpochHasNoInstanceOfARemovedRule`, in `TwinPostsTest`.
