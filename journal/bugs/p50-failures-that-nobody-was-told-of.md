# P50 to P53: failures that nobody was told of

**Fixed.** With every link cut, ledgers got 503 for seven minutes and no alert was even pending (P50). Without a temporary folder, `/metrics` closed with no answer (P51).
`alert` exited at a refusal, and nobody missed it (P52). `status` called a refused ledger silent (P53).

**The common cause.** Only leaders exported progress, and a rule that compares a missing series with 0 never fires. `status`, the metrics and `alert` each had their own idea of what is wrong.

| decision | rejected |
| --- | --- |
| Each process lists its own troubles. `status` merges the lists, the metrics export them, and one rule pages for any cause that it does not name | a metric and a rule for each cause, where a new cause is silent until somebody adds its rule. A census at each scrape, which is 400 times 400 requests and fails when links do |
| Two rules watch outcomes and not causes: no leader, and no epoch ended. Followers export what these need, and a range remembers groups that have vanished | |
| `alert` sends a heartbeat to the cluster, which Prometheus scrapes already | a metrics port of its own: one more target, whose omission is silent |
| After a refused cursor, `alert` reads the log from its start | going on from the end, which would miss breaks |
| An alert lasts at least a minute | refusing a short `--quiet-seconds`, which would stop a command that runs today |
| Native code is unpacked in the data folder if there is no temporary one, and an estimate that fails costs only itself | a compressor in pure Java, which would change the baseline's figures |
| The rule that fills a node comes from a sample of three open epochs | a full count, which would expand every compacted epoch in a heap that is full |

## Trials

Six processes from `place` and `pack`, with TLS, three ledgers of ten epochs a second, and the real Prometheus and Alertmanager with the files in `ops/` unchanged. Two such clusters shared three cores. Each fault was tried once, and timed until Prometheus had the alert firing.

| fault | alert | after |
| --- | --- | --- |
| none, for two minutes | none | |
| every link cut | `ObligoNoLeader` | 62 s |
| the monitoring ports cut | `ObligoVerdictsHeldUp` | 75 s |
| one ledger silent | `ObligoNoEpochs` | 75 s |
| one ledger refused with 400 | `ObligoVerdictsHeldUp` | 65 s |
| all of the log killed | `ObligoNoLeader` | 64 s |
| every process killed | `ObligoNoLeader`, `ObligoNotScraped` | 54 s, 74 s |
| syncs of 2.5 s at a leader, which handed over | `ObligoDiskSlow` | 84 s |
| `alert` killed | `ObligoAlerterSilent` | 75 s |
| Alertmanager killed | `ObligoAlerterSilent` | 85 s |

`status` named each cause. A full disk, a hung monitor and a monitor that falls behind were not tried.

**Tests.** `TroublesTest`, `AlertTest`, `StatusTextTest`, `SmallHeapTest` and `ops/prometheus-rules.test.yml`.
