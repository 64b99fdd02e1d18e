# A long count waited for a silent member

**Open.** `SimulatorTest` drew the seed 1010298879220 on the new core. 0.2.0 fails it in the same way.

`count[-4,146](done(...) at back) <= 3` was broken by the members that answered, but its verdict came 19 s late while another member was silent. The verdict was right. The cause is not known, and no fix was tried.

`SimulatorTest.norALongCountThatTheOtherMembersHaveBroken` is expected to fail. `aSilentMemberOfARendezvousDelaysOnlyWhatNeedsIt` draws fresh seeds, and so can meet it again.
