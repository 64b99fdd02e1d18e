# W301: order at a group gave false verdicts

Found by a model that tested release 0.3.0 with ledgers and no fault.

**How it showed.** Under `once[0,50] auth(id == c.id, before c) at all`, 286 of 48,750 authorised captures were `broken`, and 556 double payments were `met`. It took two members that were late at the hub.

**Cause.** `Facts` took a watermark and then its exceptions one by one, so a caller could stop early. Since 552e54bb `AskedBatch` did, after the member that was furthest behind, unless the lookup was on a list of forms that tell nodes apart.
A node that was not listed counted as having answered. Order was not on the list. In the trigger's epoch it rules out every node but the trigger's own, and reads that one's watermark.

**Options.**

| option | why or why not |
| --- | --- |
| Add order to the list | One line, and the reproduction passed. The next form would fail in the same way |
| List every late member for each instance | That is what 552e54bb removed: with 348 members out of step, an owner did nothing else |
| Give a summary as its least epoch, and the whole list only to the forms on the list | Safe, but a form that is missing from the list would wait for a silent member that it does not need |
| **Share one whole list** | Chosen. There is no list of forms, and it costs an instance one reference |

**Fix.** `Facts.late` is gone. `Facts.heard` takes a `LateNodes`, which is made once for a place and an answer. Whoever has only a summary can give only its least epoch, which leaves everything later unknown.

A stored instance made the same assumption about when to wake, which could make it late. It now waits for each member, unless `Lookup.waitsForAllNodesAlike` says that it need not. That names the forms for which it is known, so a new form gets the safe answer.

**Tests.** `AskedBatchTest` forces the case. The reproduction passed in five runs of five, with all 48,750 verdicts right. [The crossed simulator](../crossing-rules-and-paths.md) catches the mistake when it is put back.
The fault check's `--money` has two rules of order at a group. On release 0.3.0, its run `jabs-money` with seed 446543 found false verdicts of both.

**Cost.** None in formats or messages. Stored instances with order at a large group are woken more often.

Meridian on 40 real nodes, at 200,000 events a second for 40 s, ran three times on each build, alternately on 32 idle cores. All 22,974,919 verdicts were right in each run. The later build is `c1d03c11`, which has the other fixes since 0.3.0 too.

| build | cores | median delay in ms | 99th percentile |
| --- | --- | --- | --- |
| 0.3.0 | 7.6, 7.6, 8.3 | 99, 100, 107 | 231, 228, 248 |
| later | 7.9, 8.5, 7.9 | 101, 110, 103 | 227, 239, 229 |
