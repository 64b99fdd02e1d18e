# H107: adding a field stopped running Java ledgers

Found by a model that tested the clients at e2d2d397.

**How it showed.** Once its node had heard of a new field, a ledger got status 400, stopped for good, and dropped the events that it had taken.

**Cause.** A request's fingerprint covered the added fields, and the node accepted fewer types but no earlier form of a type.

**Fix.** A ledger that is refused names only the first forms of its types, and the node accepts those. An event with added fields names its form anyway.

**What is left.** A client of 0.2.0 that knows of one added field is still stopped by the next. The changelog says to upgrade it.

**Tests.** `EventFormsTest.aSenderNeedNotHaveHeardOfEveryField`, `SendersAndNewFieldsTest.aLedgerGoesOn`.

**Cost.** None.
