# default-3: a healthy writer that ticks got a gap when it went idle

**Found by.** A model that tested the fix of [K2](k2-a-short-hole-was-sealed-as-empty.md), which caused it. No release had it.

**How it showed.** A writer's records took 2.5 s to ship, within a lateness of 5 s. While idle it posted a tick with the present time each second, as the manual says. 7 of 10 unpaid sales were `undecided`, and not `broken`.

**Cause.** A hole is measured in the records' times. Here that was the idle second plus the time of shipping, which is over `max_pause`, though the writer was never silent for so long.

**Fix.** `Holes` keeps each writer's time of shipping: how far its times lag, as far as that came about while it kept posting. A leap is shortened by as much as its last record came quicker than that. The hole is still waited for.

| option | outcome |
| --- | --- |
| Measure the silence, and not the leap | Not built. A backlog whose end was dropped comes with no silence before its leap |
| Add the lateness to `max_pause` | Not built. It brings K2 back, and with a long lateness is worse than 0.3.0 |
| Measure the lag by the writers' clock | Failed the test for `"any"`. That clock lags as the records do |
| Measure it by the node's clock, up to the lateness, for a hole of up to 10 s | Kept |

**Tests.** `ShortHolesTest.aTickThatIsQuickerThanTheRecordsLeavesNoGap` fails without the fix. `theTimeOfShippingExcusesNoSilence`, `aBacklogsDroppedEndIsNoTimeOfShipping` and `norDoesOneThatFallsBehindAndDropsItsBacklog` hold its bounds.

**Cost.** A writer that drops what it is still shipping, and at once posts the present time, sends just what the healthy one does. So that hole is sealed as empty, as all of up to 10 s were in 0.3.0. A longer one is a gap as it was there, so a writer whose records take over 8 s must tick with `until`. The time of shipping is not saved: a new leader learns it in as long again, and a tick before that can leave a needless gap.
