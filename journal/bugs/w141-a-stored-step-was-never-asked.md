# W141: a stored step counted as answered without being asked

Found by a model that tested stored instances at e2d2d397.

## How it showed

Beside an epoch of 200,000 triggers, 25 of 100 paid-out sagas were `broken`, with no fault.

## The cause

A cursor vouches for every row before its end. A new cursor began at the epoch of its first reader. While that epoch was half copied, new steps still got places before it, and so lay behind the cursor.

## The fix

A new cursor begins at the first place that any row can still get, which also covers the rows that are copied again after a lost store. To add a row behind a cursor now stops the monitor, and no cursor vouches for a row before its beginning.

A store of the last release may hold such rows. A step is asked anew when its instance is next judged, from the first epoch that the journals still have, so it may end as `undecided`. An instance ends as `undecided` unless other nodes decide it. No test covers such a store.

## The test

`StoredStepsTest.aStepIsAskedOfANodeThatOnlyAHalfStoredEpochHasRead`. Its first form passed without the fix, because a step made the cursor before the large epoch did.
