# A source of `"any"` forgot its writers with its journal

Found by a model that tested the operator's tools at 32e096cd.

**How it showed.** After a lost site was replaced, its writer came 40 s later with its whole backlog. The source had sealed that time as empty, and 90 of 340 paid sales were `broken`.

**Cause.** Writers that it no longer knew were taken to be none. Only a restore made it wait.

**Fix.** It waits for `skip` whenever its journal has lost epochs, or has only a stand-in's gap.

**Tests.** `LostSiteTest.aSourceOfAnyKnowsThatItHasForgottenItsWriters` fails without the fix. `SealsAreNoGuessesTest.wholeDisksThatArePutBackLeaveAGapIfTheLogKnowsBetter` now runs `skip` when `status` asks for it, and asserts what it did.

**Cost.** One more step for the operator, which `status` names.
