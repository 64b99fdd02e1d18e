# A source passed over an event whose declaration had been answered

Found by a model that tested clients at 00813cf4.

**How it showed.** A service posted its first record of a new type just after `POST /v1/rules` had answered 200. It got `passed_over: 1`, and no verdict, five times in six.

**Cause.** A source passes records over on the control log's word, which may be 4 s old. The change was answered at once.

**Fix.** In a cluster with sources, a change that declares an event is answered 4 s after its commit, and so is a repeat of it. To ask the control log for each post would cost a round trip between sites wherever records of other types are common.

**Tests.** `PassedOverTriggersTest.anEventIsSavedOnceItsDeclarationHasBeenAnswered`.

**Cost.** Such a change takes 4 s longer.
