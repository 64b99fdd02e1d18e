# A long count waited for a silent member

**Fixed.** `SimulatorTest` drew the seed 1010298879220 of `rendezvous_silent`. 0.2.0 fails it in the same way.

**How it showed.** `count[-4,146](done(...) at back) <= 3` was broken by the members that answered, but its verdict came 19 s late while another member was silent. The verdict was right.

**Cause.** In the shrunk seed, a member feeds its keepers a key and dies an epoch later. A row tests the fields of that event, so the keepers ask about it, and get no answer. Their rows had then been looked up further than that member had been answered for.
A new batch is included only once those two meet, even if the member is left out. So no later instance was ever included.

**Fix.** A member that owes such an answer counts as absent, and one that is left out is not waited for.

**Tests.** `DurablePathTest.aMemberThatOwesItsKeepersAnAnswerHoldsUpNoLaterInstance`, and `SimulatorTest.norALongCountThatTheOtherMembersHaveBroken`.
