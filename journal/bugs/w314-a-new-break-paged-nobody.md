# W314: a new break paged nobody, after a silence or a wrong clock

**Fixed.** A model found it at 67d68aa7.

**How it showed.** An alert ended during a silence, and the rule's next break paged nobody. After the alerter's clock had been an hour ahead, Alertmanager refused that rule's alert for an hour.

**Cause.** All of a rule's alerts had the same labels. Alertmanager notes the end of an alert only if it tells of it, which it does not during a silence, or if it restarts just then. So it took the next one for a repeat. And an alert kept its start, which then lay after its end.

**Fix.** The label `first_break` names an alert's first instance. Once the last end that Alertmanager took has passed, the next break gives a new name, also if the alerter was away and sends the old alert again. A start is never after the present or the end, for any kind of alert. An end is reckoned again if the clock goes back.

A time as the label would have given two alerters two alerts. A short `repeat_interval` would have paged again and again, and only with our own file. A new name after every lost contact left two alerts of one rule firing after each restart.

**The same elsewhere.** All alerts went in one body, which a proxy may refuse. They now go 200 at a time. Alerts about stalls keep their labels, as those of Prometheus do: they last as long as their cause.

**Cost.** The cursor file has version 3. Two alerters that read partitions in different orders may raise two alerts, in one group. A silence that matches `first_break` covers that alert alone.

**Tests.** `EpisodesTest.noBreakComesUnderTheLabelsOfAnAlertThatHasEnded` and the two after it; `AlertmanagersTest`.
