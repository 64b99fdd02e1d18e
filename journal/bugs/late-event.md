# late-event: a late event is judged in an epoch that is not its own

**Open.** Found by a model that compared the manual with the promises at e2d2d397. A late event is saved in the first open epoch, so its own instances, and matches with it, can be falsely `met` or `broken`.

No change to the source alone mends that. These were weighed, and none was built:

| way | why not |
| --- | --- |
| end its new epoch as a gap | the events of a gap still count as present |
| keep it from the rules | an acknowledged event would get no verdict, and long sums would miss it |
| refuse its post | a shipper would send it for ever, or drop the records beside it |
| flag it in the batch, so that its instances are `undecided` and a match with it is unknown | this is the fix. It changes the batch, both cores, the state store and the oracle |

Verdicts that were logged before it came cannot be mended by any design.

**Test.** `CoverageTest.aLateEventIsShownToRulesInNoEpochButItsOwn`, which is expected to fail.
