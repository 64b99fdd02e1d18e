# W142: a step's match was trusted, but not read

Found by a model that tested stored instances at e2d2d397.

## How it showed

A monitor failed with "All is answered". Under a change of rules, 88 of 1,663 proved instances were `undecided`.

## The cause

Until every member has stored a step, its facts came from its forerunner alone. Whether it still waited was read from its row, to which one member had already brought the match.

## The fix

A step whose row has the one match that it needs drops its forerunner, so both are read from the row.

## The test

`StoredStepsTest.aMatchThatOneMembersStoreTellsFirstDecidesAStep`.
