# Over 64 undeclared types refused a rule for ever, or hid its trigger

Found by a model that tested the [refusal of rules whose triggers were passed over](a-rule-started-where-its-triggers-were-passed-over.md).

**How it showed.** With 100 types of line that no rule needs and a lateness of 10 s, a rule on an added event was still refused a minute after its declaration, though none had been passed over.
And after a refund, 70 other types and an older refund, a rule was let start before the first refund, which got no verdict.

**Cause.** A source remembers the last epoch of 64 types, and one epoch for all that it has forgotten. That one kept advancing, and also stood for declared types. A forgotten type that came again began afresh.

**Fix.** A type gets an epoch of its own when the source learns that it is declared. A type that comes again begins from the epoch of the forgotten ones.
A cap by `KnownTypes` was not chosen: a new leader vouches for open epochs that may have passed the type over.

**Tests.** `LiveSourceTest.otherTypesCountAgainstOneOnlyUntilItIsDeclared` and `anOlderRecordOfAForgottenTypeDoesNotHideANewerOne`.

**Cost.** With so many types, the event must be declared before its rule, which can be refused for about one lateness after that or after a failover.
