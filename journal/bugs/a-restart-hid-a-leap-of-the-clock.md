# A restart hid a leap of a writer's clock

Found by a model that tested [run files](../a-clean-stop.md), before their release.

## Forward, after a clean stop

**How it showed.** A service stopped in good order, and started with a clock that was 5 s fast, as a machine's may be after a boot. The clock was set right 0.4 s later. Of 27 paid sales, 21 were `broken` with `WallClockWriter`, and 22 with `WallClockLedger`. With no run file those were `undecided`.

**Cause.** A [leap](a-python-writer-vouched-for-a-leap.md) is noticed against the monotonic clock, which says nothing of the time between two runs. So the new run promised that nothing had happened up to its own clock, and what happened in the next 5 s was given the time at their end.

**Fix.** A start holds its clock against the node's, which `GET /v1/nodes/NODE/writers/NAME` now gives in `Obligo-Time`. If it is provably ahead, the stop counts as a crash. The bound is 1 s in Python, and an epoch and the skew in Java. A Python writer that reaches its node later reckons back to its start by the monotonic clock.

**Tests.** `andAStartWithAClockThatIsAhead`, in `PythonWritersTest` and `WallClockLedgerTest`.

**Cost.** A clock that is always so far ahead makes a gap of each restart.

## Back, after a crash

**How it showed.** A Python writer crashed, and started while it was cut off, with a clock that was 5 s slow. The node later refused its 15 payments as too old, and all their sales were `broken`.

**Cause.** The crash's gap lasted from the last `until` to the new run's clock, which was earlier. So it was a microsecond long.

**Fix.** The gap lasts as much longer as the clock was behind the node's, but not beyond the node's time. That covers what the crash lost, and what is refused.

**Test.** `PythonWritersTest.aCrashsGapLastsUntilTheNextStartThoughThatHasASlowClock`.

A later run on real processes gave 15 `undecided`. A crashed run whose clock was fast throughout [needed another cure](a-fast-clock-promised-the-future.md).
