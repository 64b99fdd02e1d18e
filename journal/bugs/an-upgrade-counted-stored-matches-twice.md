# An upgrade counted stored matches twice

Found by a model that tested the fix of H112.

**How it showed.** After an upgrade from 0.2.0 under load, 16 of 240 holds that were captured once broke a count of at most one.

**Cause.** That fix gives long rules other keys. A settler had its owners ask again only if a stored question had become unknown, and a short rule still asked the old one. What was asked again then got a second row, where it used to replace the first.

**Fix.** A store that an earlier release wrote renews every account once.

**Tests.** `StoredQuestionsTest`.

**Cost.** After the upgrade, every stored instance is asked again. We did not measure that.
