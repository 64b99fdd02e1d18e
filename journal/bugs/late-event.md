# late-event: a late event is judged in an epoch that is not its own

**Fixed for triggers, open for matches.** Found by a model that compared the manual with the promises at e2d2d397.

**Cause.** A late event is saved in the first open epoch, and monitors took it to have happened there.

**Fix.** A stored batch says how many of its first events are late. `LateTriggers` ends their instances as `undecided` as they are declared, on both cores, [unless the trigger alone decides](late-trigger-undecided.md).

**Cost.** Version 6 of the journal. Such an instance is `undecided` even where its true windows would decide: an owner cannot declare an instance in an epoch that it has reported.

**Test.** `LateTriggersTest`; and `EventPostsTest`, which had expected `broken` for a trigger that was an hour late.

## What is open

Other instances still match the event in its new epoch. None of these was built:

| way | why not |
| --- | --- |
| end its new epoch as a gap | the events of a gap still count as present |
| keep it from the rules | a payment that is a second late would break a week's deadline, and long sums would miss it |
| both | sound, but every open instance that needs the node's silence would be `undecided`, and all its states unknown |
| refuse its post | a shipper would send it for ever, or drop the records beside it |
| match it by its own epoch | this is the fix. Answers, indexes, hubs' feeds and the state store of both cores all take matches in the order of their epochs |

The third way was tried in `backtest`, on batches written to match it: 6,000 sales in ten minutes, each to be paid exactly once within 60 s, and two payments 3 s late.

| the late payments are | met | broken | undecided |
| --- | --- | --- | --- |
| in their own epochs | 5,690 | 310 | 0 |
| in their new epochs, as now | 5,690 | 310 | 0 |
| left out, with a gap | 4,542 | 256 | 1,202 |

Two late events hid 54 real breaks, which is worse than the bug.

Verdicts that were logged before it came cannot be mended by any design.

`CoverageTest.aLateEventIsAMatchInNoEpochButItsOwn` is expected to fail.
