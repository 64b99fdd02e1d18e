# A backlog behind a narrow link goes partly unpacked

**Fixed in the budget, and not run again on real processes.** A model found it on real processes. It costs time, and no verdict was wrong.

**How it showed.** A ledger sent a backlog of 12 to 15 s to a node whose link had about a fifth to spare. Two or three clusters shared three cores. In both pairs of runs, the backlog lasted longer than before [the budget for packing](../packed-copies.md#a-leader-that-is-short-of-time).

| link, and what the node needs | how late saves were, before the budget | with it |
| --- | --- | --- |
| 6.5 and 5 Mbit/s, after 40 s | 1.6 s | 11.8 s |
| 4.2 and 3.4 Mbit/s, after about 50 s | 0.1 s, at 40 bytes an event | 8.8 s, at 45 to 49 bytes |

**Cause**, by reading. A leader packs a window's entries at once, and then waits for the link. `PackingBudget` gave no credit for that wait. So if a window took over 150 ms to pack, its rest went unpacked, though packing took far less than a tenth of the time.

**Tried.** With a credit of up to 450 ms, the last case took 38 bytes an event and had caught up after 37 s. That was one run, which began later and so had more of the cores. It was not kept: a busy node would pack that much longer at the start of each burst, while acknowledgements wait, and that cost is unmeasured.

**Fix.** A wait earns that credit, a tenth of its length, but the credit runs down while nothing is packed. So it pays for the window that follows a wait for the link, and a node that sends in every epoch has at most 10 ms when a burst begins. A new stream begins with 150 ms.

**Cost.** A backlog that follows a silence of seconds can be packed for up to 450 ms longer, and one that follows an election for 150 ms, once. A node whose packing needs over a tenth of all the time still goes partly unpacked.

**Tests.** `PackingBudgetTest.soIsOneThatLeavesAWindowAtATime` and `aSteadyStreamSavesUpNothingForABurst`.
