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
