# W11: an instance about a hot key's past never got a verdict

Found by the review of `79f4c43`.

**How it showed.** Under `once[0,36000] ack(k == r.k, n > r.n)`, a request about a key with two million acks waited for ever on a healthy cluster. So did an instance
of a cheap rule that shared its obligation.

**Cause.** Only owners applied an atom's tests, so the settler had to gather the fields of all the key's events. When those passed 4% of the heap, it
said `TOO_LARGE` and dropped the obligation for good.

**Fix.** `TOO_LARGE` now ends the obligation, and the owner asks again: once for each atom of each instance that read it, with the trigger's values. The settler applies the tests and sends counts.
The cheap rule gets an obligation of its own. Such an obligation always has its whole key, since a fingerprint that met a wrong key would bring no match to check. It never uses a rendezvous.

That moves the comparisons to the settler, which others depend on. So these obligations take turns, and read the journal apart from the rest. Those that need too many tests of new events
are given back to wait for another turn. `status` names their rules meanwhile. The first version of the fix named nothing, which `SmallHeapTest` found.

Sending the fields in slices was the other choice. It would have needed flow control from the owner through the router, and would still have sent every event.

**Tests.** `SettlerHeapTest.instancesWhoseMatchesCannotFitGetTheirVerdicts` and `aRuleOfOnEpochReadsAHotKeysPastAfterAFailover`. The first replaces a test which asserted that the instance waits.
`testingAHotKeyMakesOnlyItsOwnRuleLateAndThatIsNamed` has a canary beside 1,500 such instances.

An obligation that was too large drops its matches. After a settler's restart it still claimed to have had all those of the epochs before, so evidence could have called an event absent.
That was found by reading, and `ObligationSourceTest` has the case. `anInstanceWhoseEventsTheSettlerTestsEndsWithItsRule` keeps what the replaced test checked about abandoning.

**Cost.** `monitor-packets` changed: a template can name an atom. The first search is wasted. Instances that shared an obligation no longer do, so the settler goes through the key's events
once for each of them. The readers of an obligation are all asked again in one step.
