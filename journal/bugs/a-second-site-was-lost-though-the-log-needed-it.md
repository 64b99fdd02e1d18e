# A second site was lost though the log needed it

Suspected by a model that read the code at e2d2d397.

**How it showed.** By reading: with one of three sites lost, `lose-site` of a second passed its check, and each process then shut that site out for good. It may only have been cut off.

**Cause.** The check counted only the named site's replicas.

**Fix.** Each process also counts those that are lost already.

**Test.** `LostSiteTest.aSecondSiteIsNotLostWhileTheLogNeedsIt`.

**Cost.** None.
