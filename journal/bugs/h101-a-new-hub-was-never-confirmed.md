# H101: one dead machine stopped a partition of the log

Found by a model that tested clusters of several machines at e2d2d397.

**How it showed.** Of four machines, the one that led a partition and held the control log's witnesses was killed. That partition's nodes had no new verdict 45 s later.

**Cause.** A new hub may serve only once the control log has confirmed how many commands its partition has. It reports every 250 ms, each report raised that number, and every waiting call was held to the newest. With its witnesses dead, the control log took half a second for a commit, so it never caught up.

**Fix.** A call waits only for what had to be confirmed when it came, and for up to 3 s instead of one report's interval. Its terms name the count of that moment, as an instant answer would have.

**Slower commits.** With over 3 s for every commit, each call still timed out first. One call of each partition now waits for 28 s, which `soDoesOneWhoseOtherCallsTimeOutMeanwhile` shows.

**Tests.** `ControlServerTest.aHubThatReportsFasterThanTheLogCommitsGetsTermsForWhatIsConfirmed`.

**Cost.** None was seen.
