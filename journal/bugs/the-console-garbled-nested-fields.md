# The console showed a nested field as `[object Object]`

Found by a model that tested the clients at 32e096cd.

**How it showed.** With a field `shop.name`, the live lists showed `shop [object Object]`.

**Cause.** `/v1/verdicts` nests such fields, and the other answers do not.

**Fix.** The console shows each by its path.

**Tests.** `ConsoleListsTest.aNestedFieldIsShownByItsPath` fails without the fix.
