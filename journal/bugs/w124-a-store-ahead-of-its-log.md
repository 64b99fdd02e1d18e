# W124: a torn copy leaves stored instances open for ever

Found by a model that tested backups at e2d2d397.

## How it showed

The log's folders were copied half a second before the nodes'. The copy looked healthy, and gave 1 of 201 verdicts.

## The cause

The store had dropped rows that the older log still had open, and nothing compares the two.

## The fix

**Open.** Nothing has been built. The plan is to save the shelf's end and count with each commit, and to compare the log's open instances with the rows whenever the log is behind those. To compare at every start would make each failover fetch all of them.

## The test

`StoredAnswersTest.instancesThatAStoreHasDroppedAndAnOlderLogHasOpenGetVerdicts`, which is expected to fail.
