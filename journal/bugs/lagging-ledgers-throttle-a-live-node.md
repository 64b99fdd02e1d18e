# Ledgers that lag keep a live node's verdicts late after one pause

Found by a model that tested the core of release 0.3.0. **Still open.**

**How it shows.** Epochs count from 0. One ledger sends in real time, and the other steadily but 35 s behind. The first pauses for 32 s, and sends its backlog. Its own rule's verdicts are 22 s late from then on. None is wrong.

**Cause.** `ClockThrottle` earns no credit while its ledger is silent, so the backlog looks like a leap. It then follows the median of the other ledgers, which only keep pace. The exception for those needs epochs that are times of day.

**Options.** Neither was built, since each lets a real leap through, and [a leap puts off changes of the rules](u8-a-leap-during-a-silence.md).

- Allow all epochs up to the timetable's present. Ledgers that began an hour after the cluster could then leap by an hour.
- Keep the credit of a silence. Ledgers that go on counting where they stopped would keep it for ever, and a new monitor would not have it.

A start of each version for each owner would make the throttle needless, and end both bugs.

**Test.** `ClockThrottleTest.nonePutsOffABacklogThatHasTakenRealTimeEither` is expected to fail.
