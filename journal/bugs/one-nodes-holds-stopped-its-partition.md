# One node's holds stopped its partition

Found by a model that tested the fix of [H65](h65-open-holds-fill-a-node.md).

**How it showed.** With heaps of 96 MiB, one node's 820,000 holds of a week filled its partition of the log. Two neighbours then opened 25,000 instances each, and all their rules stopped. In 0.2.0 only the first node had stopped.

**Cause.** An owner's heap used to keep its part of the log small. With turns, one whose ledger insists went on declaring until no common room was left.

**Fix.** An owner whose instances wait for turns declares no more once the log is short, which leaves an eighth of its room. While it is short, the owner keeps asking for room.

**Tests.** `TurnsTest.theyLeaveRoomInTheLogForANeighbourWhoseInstancesFit` fails without the fix.

**What is left.** The neighbours share that eighth and their reserves, where 0.2.0 left them nearly all. And if some of those that wait have no deadline, their owner goes on as before. Both make [H66](h66-old-pending-epochs.md) come sooner.
`TurnsTest.andForManySuchNeighbours` shows the first, and is expected to fail.

We tried to call the log short sooner, in that test. What is declared cannot be given back, so the neighbours gain only what the first node loses. We left the rule as it was.

| the first node stops once | its instances | of the neighbours' 58,500 verdicts |
| --- | --- | --- |
| an eighth is left | 54,250 | 27,200 |
| it has more than is left | 21,600 | 53,650 |
| it has a third of what is left | 5,450, and another test's ledger is refused as in H65 | all |
