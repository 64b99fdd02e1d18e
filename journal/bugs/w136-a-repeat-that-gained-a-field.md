# W136: a repeat that differed in an added field was acknowledged

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** Long after `fee` was added, a batch was saved without one, and sent again with `fee: 5`. It got 200, though the fee was not saved, and the rule that expects it was `broken`.

**Cause.** A member is payload until its field is declared, so repeats were compared only by the fields that both had. That tolerance had no end.

**Fix.** A repeat is also compared by all the fields that the journal's note says its epoch holds (`HeldFields`). Those are all that `apply` lets a rule read there.

**What is left.** By reading: just after a start, before the process has heard the rules, a binary repeat that lacks a saved value still gets 200. Nothing is lost by that.

**Tests.** `NewFieldsTest.noRuleReadsAFieldWhereANodeMayHaveDroppedIt`.

**Cost.** None.
