# W151: a break paged nobody if Alertmanager died just after it

**Found by.** A model that tested clients and alerts at e2d2d397.

**How it showed.** Alertmanager took an alert, died within its `group_wait`, and stayed away for longer than `--quiet-seconds`. No receiver was ever told.

**Cause.** One answer of 200 counted as heard for good, but Alertmanager keeps no alert on disk.

**Fix.** A call that fails, 20 s without an answer, and a start of the alerter each make every open episode unheard again. So an episode ends only after Alertmanager has been seen to run for the whole of its life.

**Test.** `EpisodesTest.whatAlertmanagerTookJustBeforeAnOutageIsDeliveredAgain`.

**Cost.** After an outage of either side, an alert that was open lasts for another `--quiet-seconds`, and may page a second time.
