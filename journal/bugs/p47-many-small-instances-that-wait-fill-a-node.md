# P47: many small instances that wait for an absent node fill their owner

**Gone with [the old core](../the-switch.md).** `MatchesDuringAnAbsenceTest.soDoTheyIfTheirWindowIsShort` guards against it. As it was last described: While a ledger is silent, very many instances that wait for it, each with a window of up to 600 epochs and under 2,048 counts from other nodes, can fill their node's room. Its other rules then wait too. A way round: end the silence as a gap, or give the node a larger heap.

Found while writing the fix for [P27](p27-instances-that-waited-for-an-absent-node-kept-the-room.md), and shown in virtual time.

**Open.** Nothing is lost.

**How it shows.** With a heap of 16 MiB, 400 instances had 1,000 counts each from one node, and waited for another whose ledger was silent. An instance of a rule that did not read that ledger then had no verdict after two minutes. With no silence it had one.

**Cause.** P27's fix frees room by slicing, and a slice takes little less than 2,048 counts do. So smaller obligations stay whole, and their instances cannot end.

**Half a fix.** Since [H65](h65-open-holds-fill-a-node.md), those with windows of over 600 epochs take turns, and `MatchesDuringAnAbsenceTest.soDoVeryManyWithFewCountsEach` passes.

**Test.** `soDoTheyIfTheirWindowIsShort` is expected to fail.
