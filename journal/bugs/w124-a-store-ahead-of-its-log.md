# W124: a torn copy left stored instances open for ever

Found by a model that tested backups at e2d2d397.

## How it showed

The log's folders were copied half a second before the nodes'. The copy looked healthy, and gave 1 of 201 verdicts.

## The cause

The store had dropped rows that the older log still had open, and nothing compared the two.

## The fix

Each commit saves how many copied instances are open, which can only fall. A monitor whose log has more, or has declared less, compares them with its rows one by one.
If a row is missing it halts, and `status` names the rules. The operator then puts back a whole copy, or abandons those rules.

To compare at every start would make each failover fetch all open instances. To call them `undecided` at once would take back verdicts that a newer copy has.

## What it costs

Stored instances wait during a comparison. A store that 0.2.0 wrote has no count. The first fix skipped it, and so missed a torn copy of that release. It is now compared once, at its first start.

## The test

`StoredAnswersTest.instancesThatAStoreHasDroppedAndAnOlderLogHasOpenHaltTheirNodeUntilTheyAreAbandoned`, with and without the count.
