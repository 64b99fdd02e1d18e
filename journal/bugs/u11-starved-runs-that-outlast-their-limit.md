# U11: a few starved runs outlasted the simulator's limit

Found in the simulator.

**How it showed.** About one seed in 700 of `./obligo simulate --mode starved` was not at rest 300 s after its last fault. Given time, each gave every verdict, and rightly.
`HostileInputTest.workThatIsPutOffCostsNoVerdict` draws twelve fresh seeds, so it failed in about one run of sixty.

Those runs have a heap of 9,000 bytes, which has room for the instances of one event. So an owner judges its 200 events one after another. Their networks lose a fifth of all packets,
for ever, and most delay each by up to 600 ms. There were two causes.

**A defect: searches that began again without end.** A router goes on without a member that has been silent for 4 s, and gives back the obligations that its watermark has covered.
If the keys of a pass do not fit in the heap, each then needs a new pass, in which some other member may be slow. One instance of seed 328 was asked for 84 times, and another took 395 s.
Now a member that speaks after it was given up on is waited for twice as long, up to 32 s. That shrinks again by a second in 16.

**A wrong limit.** What is left is round trips, which the test had given a fixed time however many there are and however long the weather makes them. These are the seconds until the last verdict:

| seed | before | with the fix | before, with a probe every 150 ms | before, with no packet lost | before, in calm weather |
| --- | --- | --- | --- | --- | --- |
| 328 | 1,598 | 591 | 614 | 402 | 21 |
| 2290 | 558 | 236 | 92 | 66 | 7 |
| 2053 | 425 | 425 | 201 | 174 | 14 |
| 3890 | 372 | 307 | 63 | 13 | 5 |
| 139110638590 | 463 | 449 | 301 | 189 | 11 |

So no way of noticing losses could meet the limit: seed 328 misses it with none. A question to a group takes four legs, which alone are over 1.5 s in that weather, and the heap allows no second question meanwhile.
Faster probes were not kept. Between processes a packet is lost only when a connection breaks or an inbox is full, and more probes would then add to the load.

A starved run with a tiny heap is now held to two limits in place of the one. In its own weather it may go beyond 300 s, but only while a verdict comes at least every 100 s; seed 328 fails that without the fix.
And it is run a second time in calm weather, where it has 100 s in all. So a run that only the network slows now passes, and monitors that are slow by themselves fail three times sooner. All other runs keep their 300 s.

Those two limits alone were weaker than the old one where only bad weather shows a fault. With probes four times slower, seeds 10379 and 10432 took 427 and 546 s, not 217 and 268, and passed.
So the time beyond 300 s is at most one slow round trip, 2.4 s, for each event, and a tenth of that with a heap of 90,000 bytes. The slowest seeds known use 0.4 s.
And four fixed seeds that lose a fifth of their packets have 180 s in all, which those slower probes miss.

**Tests.** `LateObligationTest.aSearchEndsThoughTheMembersAreSlowInTurn`, and six seeds in `HostileInputTest`.

**Cost.** If a node that was lately taken for gone goes silent again, the late obligations of its groups wait up to 32 s for it, and not 4, before the other members' answers count. No format changed.
