# Three slips in writing and testing rules

Found by a model that read the code at e2d2d397. All three still showed at 32e096cd.

**How it showed.** `expect RULE at NODE: none` passed for a global rule that was broken. `[9,99, 19,99]` was a list of four whole numbers. A reason gave the `min` of no events as 92233720368547758.07.

**Cause.** A global rule's instances have no node, so none was ever selected. Only thousands separators were looked for. The reason printed the value with which a minimum begins.

**Fix.** The first two are refused, with what to write instead. The reason says `none`. `[2,500]` stays a list of two, since nothing in it shows another meaning.

**Tests.** These fail without the fix: `CommandsTest.aScenarioCannotExpectAGlobalRuleAtANode`, `.aListWithDecimalCommasIsRefused` and `ReasonTest.itGivesNoLeastOfNothing`.
