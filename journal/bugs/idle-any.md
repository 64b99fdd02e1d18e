# idle-any: after a long stop, an idle source of `"any"` stays as far behind

**Open where no machine has rebooted, and otherwise a cost that no design avoids. It is only a delay.** The model that made sources distrust their clocks noted it.

**How it shows.** All of a node's replicas stop for an hour. Its verdicts are then an hour late until a writer posts a record or `until`. `status` says so.

**Why it stays.** An hour's stop looks to every process just like a short one after which [all clocks are an hour ahead](../seals-that-were-guesses.md). To seal up to the clocks, or to end that hour as a gap, would then make the next hour's events late. `WrongClocksTest.aRestartWithWrongClocksSealsNothingEarly` is that run.

**What was tried.** A build counted the whole outage as time that the writers had reached. The idle source was then on time, but in that run a punctual event was late. So it trades a delay for false verdicts, and was not kept.
Where no machine has rebooted, the kernel's monotonic clock could time the stop. That needs one more stored file, and was not built. After a reboot nothing tells the two runs apart.

`WrongClocksTest.anIdleSourceIsOnTimeAfterALongStop` is expected to fail.
