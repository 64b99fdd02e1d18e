# P8: an old obligation waited behind a fresh one

**How it showed.** About one healthy run of the simulator in 3,500 had a verdict after 504 to 544 ms: seeds 8101255, 8203508, 50004527 and 50005016.
We first blamed a travelling subformula, but none of these runs has one.

**Cause.** A router's watermark covers the messages of all its askers in the order in which they came. So a node that owes an answer for one message holds back all later ones.
But the node is asked, and answers, by the deadlines of what it is asked. If that was fresh news, an older obligation behind it waited through both legs at their leisure.
It takes a rendezvous, or an obligation for other nodes, so that the old one is not sent to that node too. In seed 8101255 the fresh news was a state's key,
which had an obligation forwarded late. In seed 8203508 ledgers had sealed ahead, which made the fresh obligation due at once.

In seed 60000985, at 644 ms, the node owed an answer for an obligation that had been cancelled before it was sent. So it said nothing until its next epoch, and its ledger had sealed six ahead.

**Fix.** A router remembers the age of what each hold was made for, and forgets it if a forward is cancelled unsent. If a watermark is due, and no answer that would free it is, it asks that node to answer at once.
We tried asking whenever a watermark is held back, but a hub that is behind then gave its owners 16% more work than usual, and not 7%.

**Test.** `SimulatorTest.anOldObligationDoesNotWaitBehindAFreshOne` and `norBehindOneThatWasCancelled`, which are those seeds.

**Cost.** Up to two packets, each time that this happens: 0.2% more on Meridian at 40 nodes. No format changed.

## The commit that the simulator left out

A verdict is served only once [a further commit](u10-one-leader-two-histories.md) holds its checksum. The simulator now counts those 20 ms in every kind of run, and four things make room for them.

| what was slow | now | test |
| --- | --- | --- |
| A record could wait until 3.25 epochs after its news | 3.1. At 3.05, Meridian took 4% more messages, and at 3.1 it took 3% fewer | |
| A node's own new events decided an instance just before an old answer came that had proved it. The record then waited like fresh news, for 502 ms in all | A record with such a verdict leaves in time for the oldest answer that comes. Doing so for every verdict cost `RecoveryTest`'s slow cluster 4% more bytes, and some late verdicts | `SimulatorTest.aRecordLeavesInTimeForTheOldestAnswerThatHasCome` |
| A chain's first leg took its whole allowance, though a second round trip was to come: up to 498 ms | It is sent as if it were an epoch older. Its message, and whatever shares that, may so have less company | `ChainTest.aChainIsOnTimeThoughAllItsStepsAreInOneEpoch` |
| A member let its reply to a fetch wait for its next epoch's keys, though a wrong guess or a slow hub still needed that time. On half-busy hubs one verdict in 500 was late, by up to 54 ms, with no fault | A fetch, too, is sent as if it were an epoch older. The slowest verdict of that run then took under 480 ms. Messages stayed within 1% on three workloads | `RecoveryTest.itRecoversFromTheLossOfAHub` |

The margin is thin: the worst of 20,000 healthy seeds took 483 ms, and six took 460 or more.
