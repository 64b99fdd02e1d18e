# W160: the console disagreed with the log

Found by a model that tested the console in a browser at e2d2d397.

**How it showed.** "Earlier ones" skipped some broken instances and repeated others. On a quiet cluster, "Last 15 minutes" missed a deadline of 16 that had just passed. The overview lost the newest verdict among old ones, amounts were rounded, old figures stayed up while the process was down, and old verdicts had a new description.

**Cause.** Pages went by time, though the list is in the log's order and an epoch can fill a page. The log has no times, so when a verdict was logged was taken from the epochs of those before it. The rest were slips of the pages.

**Fix.** The list has one order over all partitions, and a page goes on from a place in it. Where the log cannot tell when a verdict was logged, an instance counts if its window reaches into the period. Figures that are not known are removed or marked as a lower bound. The catalog has earlier descriptions. A text that is cut is no link.

**Tests.** `ConsoleListsTest` compares the lists with the log in a browser. Cut texts have no test.

[W213](w213-the-console.md) has what was found next.
