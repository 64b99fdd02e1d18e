# H112: other rules made each capture read all stored holds

Found by a model that tested stored instances at e2d2d397.

## How it showed

With 300,000 open holds, a rule that matched them by id and currency fell ever further behind, because of rules that never fired.

## The cause

Where a type has over three sets of key fields, the planner goes by the commonest subset of a key. That was the currency.

## The fix

A rule whose windows add up to 600 epochs is spared that. Shorter rules, global ones, and steps whose place a match gives keep their keys, and so can still be given a busy one. `PlanTest` shows that as **K134**.

A store of 0.2.0 may now hold a question that no plan asks. Its settler used to wait for such a version for ever. It now drops its rows, and has their owners ask again, once.

## What it costs

Long rules may need more indexes. At the first start with such a store, its stored instances wait until they have been asked again.

## The tests

`PlanTest.butOtherRulesNeverShortenTheKeyOfALongOne` and `StoredAnswersTest.obligationsUnderAnUnknownQuestionAreAskedAgain`.
