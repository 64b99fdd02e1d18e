# The pauses of a healthy topic can pass for dropped records

**Open.** Found by a model that did not write [the rule for holes](w203-producers-dropped-their-batches.md). No test in the project shows it.

With `"wait"` and no ticks, a partition that is regular for 10 s and then silent for over `max_outage` gets a gap. At 2ac8620d its verdicts were late, but decided. These are the seconds of gaps in a simulated hour with no fault:

| traffic | `"wait"` | `"cut"` |
| --- | --- | --- |
| One record a second, by key, in six partitions | 0 | 0 |
| One in 20 s, likewise | 0 | 0 |
| A burst of 5 s every two minutes | 0 | 0 |
| A burst of 20 s every two minutes | 3,021 | 0 |
| One producer without keys, two records a second, which picks one of six partitions for each 55 | 235 | 0 |
| Three such producers | 1,092 | 0 |

**Why it stays.** A producer that is cut off alone, and drops its records, leaves the same log as one that pauses. To learn a partition's long pauses, or to ask for a longer steady run, would seal a second loss as complete. Neither was built.

**Way round.** Write ticks to each partition, as the manual asks. Or set `max_outage` above the longest pause, if the producers survive that long.
