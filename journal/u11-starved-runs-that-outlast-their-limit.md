# U11: a few starved runs outlast the simulator's limit

**Open.** `HostileInputTest.anOwnerWithRoomForOneEventComesToRestInTimeOnALossyNetwork` shows it, and is expected to fail.

**How it shows.** Of the seeds 1 to 4,000 of `./obligo simulate --mode starved` (beyond 1,000, only those with a small heap and 250 events were run), five were not at rest 300 s after their last fault: 328, 2053, 2290, 3754 and 3890. Given time, each gives every verdict,
and rightly. The slowest needs 804 s. `workThatIsPutOffCostsNoVerdict` draws twelve fresh seeds, so it fails in about one run of seventy.

**Cause.** Those runs have a heap of 9,000 bytes, which has room for the instances of one event. So an owner judges its hundreds of events one after another, each with its own round trips.
Their networks lose a fifth of all packets, and a loss is noticed after a second. Since instances are [charged at their real size](h5-instances-were-charged-a-fixed-size.md), such runs mostly take about twice as long as they did.

**What was tried.** Ending an [endless eviction](h21-an-instance-was-evicted-as-soon-as-it-was-opened.md) took away most of their processor time, and was kept. None of these brought seed 328 near the limit:

| change | seconds |
| --- | --- |
| no limit on the log's room, on a peer's obligations or on an owner's matches, each alone | 804 |
| no limit on failures in flight | 845 |
| a first probe after 0.3 s | 559 |
| always room for a bunch of events | 782 |

With a least share of 24,000 bytes for instances it takes 89 s, and seed 206051 about 200 s. That is only a larger heap, which no real process would notice, so it was not kept.
