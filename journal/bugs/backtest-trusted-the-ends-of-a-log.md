# `backtest` took the ends of a log that is out of order for whole

Found by a model that tested b7d53136.

**How it showed.** The sample was one rotated file of a bank's log, whose lines were out of order by up to 4 s, under a `lateness` of 5 s. Every sale was paid, and 27 were `broken`, all near the file's ends. With the log in order, none was.

**Cause.** A file covered the time from its earliest record to its latest. But its earliest is a straggler, whose contemporaries were written before the rotation, and the stragglers of its last seconds are in the next file.

**Fix.** A file covers that time less its disorder at either end, also beside a missing file (`RecordFile.frayedMs`).

| other way | why not |
| --- | --- |
| The source's `lateness` as the margin | An exact source has none, and people run `backtest` to find it |
| The disorder for every file | An export that is sorted by key, or newest first, would cover nothing. So a file that is out of order by half its length has no margin |

**Test.** `TraceTest.theEndsOfALogThatIsOutOfOrderAreUnknown`. The sample of `lateAndRepeatedRecordsOfSeveralFilesGiveTheVerdictsOfTheSortedOnes` got a tick beyond each end, and demands the same verdicts.

**Cost.** A sample that was selected by time, and so is whole, loses its disorder at both ends too. One record that is late by two fifths of a file leaves a sixth of it covered.

Another model found that a current file which had only just begun got no margin, and made 12 paid sales `broken`. A file that is too short to show its log's disorder now has the margin of that log. `ParallelLogsTest` has both ends.

**What is left.** A log under twice as long as its disorder has no margin, nor has one with a stray that old. States that begin off or are restated within the first margin are believed.
