# idle-any: after a long stop, an idle source of `"any"` stayed as far behind

**Fixed where a machine that has led the source has not rebooted. If all its replicas' machines have, it is a delay that no design avoids. In between, it is still open.** The model that made sources distrust their clocks noted it.

**How it showed.** All of a node's replicas stopped for an hour. Its verdicts were then an hour late until a writer posted a record or `until`. `status` said so.

**Fix.** The kernel's monotonic clock runs on while processes stop. Each leader saves how far the writers' time is ahead of that clock, under the id of the machine's boot. A later leader on the same boot goes on from there, whatever the clocks of day say. The lead returns to the first seat by itself, so it is enough that this seat's machine led since the last post and stayed up.

**After a reboot** an hour's stop looks to every process just like a short one after which [all clocks are an hour ahead](../seals-that-were-guesses.md). To seal up to the clocks, or to end that hour as a gap, would then make the next hour's events late. `WrongClocksTest.aRestartWithWrongClocksSealsNothingEarly` is that run.
A build that counted the whole outage as time that the writers had reached failed it, and was not kept.

**Not built.** A machine that stayed up but has not led since the last post could time the stop too, if followers saved their clocks. It matters only if the leader's machine alone reboots while every replica is stopped.

**Tests.** `WrongClocksTest.anIdleSourceIsOnTimeAfterALongStop` and the one after it, and `SourceTermTest`. `LateSealsTest` has the marked test of a reboot.
