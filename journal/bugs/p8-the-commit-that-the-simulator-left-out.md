# P8: the commit that the simulator left out

Found in the simulator.

A verdict is served only once [a further commit](u10-one-leader-two-histories.md) holds its checksum. The simulator now counts those 20 ms in every kind of run, and four things make room for them.

| what was slow | now | test |
| --- | --- | --- |
| A record could wait until 3.25 epochs after its news | 3.1. At 3.05, Meridian took 4% more messages, and at 3.1 it took 3% fewer | |
| A node's own new events decided an instance just before an old answer came that had proved it. The record then waited like fresh news, for 502 ms in all | A record with such a verdict leaves in time for the oldest answer that comes. Doing so for every verdict cost `RecoveryTest`'s slow cluster 4% more bytes, and some late verdicts | `SimulatorTest.aRecordLeavesInTimeForTheOldestAnswerThatHasCome` |
| A chain's first leg took its whole allowance, though a second round trip was to come: up to 498 ms | It is sent as if it were an epoch older. Its message, and whatever shares that, may so have less company | `ChainTest.aChainIsOnTimeThoughAllItsStepsAreInOneEpoch` |
| A member let its reply to a fetch wait for its next epoch's keys, though a wrong guess or a slow hub still needed that time. On half-busy hubs one verdict in 500 was late, by up to 54 ms, with no fault | A fetch, too, is sent as if it were an epoch older. The slowest verdict of that run then took under 480 ms. Messages stayed within 1% on three workloads | `RecoveryTest.itRecoversFromTheLossOfAHub` |

The margin is thin: the worst of 20,000 healthy seeds took 483 ms, and six took 460 or more.
