# From verdicts to alerts

Verdicts are events: each is final, and at full size there may be thousands of broken ones a second. Alertmanager holds states: it knows an alert by its
labels, keeps it in memory only, and resolves it when its end passes. These options were weighed, and only the last was built.

| option | trouble |
| --- | --- |
| an alert for each instance, grouped by Alertmanager | one faulty release becomes millions of alerts in its memory, and in each notification |
| Prometheus rules over the counters | no evidence, no labels of the rule, and what a leader counted after its last scrape is lost with it |
| an alert for each rule; move the cursor once Alertmanager has taken it | while Alertmanager is away the cursor stands still, and may fall out of the log's retention. A restart of both forgets what was firing |
| an alert for each rule; save the cursor and the folded verdicts as one file | kept |

The file is a function of the log up to its cursor, so any version of it that a crash leaves is right, and it is bounded by the number of rules. An episode
has no end until Alertmanager has taken it. `AlertTest` kills each side in turn, and finds 7,000 broken verdicts as two alerts with exact counts, and 4,000
waiting instances as one.

A stall is not in the log, since waiting is never a verdict. It comes from the overview, by the node that is late rather than by those that wait for it.
With 20 nodes and 1,000 rules, stopping one settlement node's ledger left 577,688 instances waiting, and raised one alert. Pausing another node's process, whose
replica took over, raised none.

That pause showed a mistake. The overview then took 2.5 s, waiting for the silent process, and the alerter gave a request 3 s: with a site away it would
have seen nothing just when it was needed. It now waits 15 s, on a thread of its own, and stays with a process that answers.
