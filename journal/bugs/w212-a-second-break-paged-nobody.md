# W212: a second break paged nobody

Found by a model that tested alerts at 2ac8620d.

**How it showed.** With `--quiet-seconds 60`, a rule broke, was resolved, and broke again 90 s after the first time. The receiver was told once.

**Cause.** An alert lasts a minute, so as to outlast `group_wait`. But that is only for a new group. After it, Alertmanager looks once in each `group_interval`, which `ops/alertmanager.yml` left at five minutes.

**Fix.** That file sets 30 s for every route, which covers the alerter's other short alerts too. Keeping each alert for over five minutes was the other way. It would have overruled `--quiet-seconds`, and merged the two breaks into one page.

**Test.** `ShippedRoutesTest`. With the real Alertmanager the case takes minutes, so that is not in the build.
