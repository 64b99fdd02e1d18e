# By default, a lost site took its events with it

Found by a model that tested the loss of a site at e2d2d397.

**How it showed.** With three sites and no `--journal`, all copies of a node's events lay in its own site.

**Cause.** The default was `replicated` for any number of sites.

**Fix.** With three or more sites it is `sites`. Two sites already need `--allow-two-sites`, whose text now names events. Demanding `--journal` would have broken every existing call.

**Test.** `CommandsTest.twoSitesNeedAWitnessOrTheOperatorsWord`.

**Cost.** Each acknowledgement waits for another site, unless the operator chooses `replicated`.
