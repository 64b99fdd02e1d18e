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

**Short logs and old stragglers.** A log under twice as long as its disorder had no margin. Nor had one with a straggler that old, which so covered all the time since, and could hide a missing file. Now disorder within the source's `lateness` always counts, and a file begins with its first line if few records are earlier. `TraceTest.soIsAllOfOneThatIsOutOfOrderByHalfItsLengthAndWithinTheLateness` and `anOldStragglerCoversNoTimeBeforeItsFile` show them. It costs a tiny unsorted sample its verdicts, and leaves a gap between two files of which only a straggler showed that they are neighbours.

**Exports by key.** That fix took up to a tenth from the start of an export that is shuffled or sorted by key, whose first line is early by chance. Another model found up to 55 of 600 absences needlessly `undecided`. A file now begins with its earliest record again if a quarter of its records are far behind: by more than the `lateness`, and by half the time since its first line. `TraceTest.evenIfFewOfItsRecordsAreEarlierThanItsFirstLine` failed before.

## What is left

A file that is out of order by half its length, and by more than the `lateness`, has no margin. An exact source has no `lateness`. `TraceTest.orBeyondIt` shows it, as **short-log**.

No rule can be right for it. Records of the times 3, 0 and 5 s may be a whole export that is sorted by key, or a cut from a log. The bytes and the settings are the same, and an absence in that time is proved in one case and unknown in the other. To say `undecided` for both would leave every export that is not sorted by time with no verdicts.

States that begin off or are restated within the first margin are believed.

A straggler on a file's very first line looks like the start of a lull, and covers the time since, even that of a missing file. `TraceTest.norDoesOneOnItsFirstLine` shows it, as **first-line**.

## A lone straggler

**This is a regression of the fix, and is open.** The last check found that W318's reproduction fails since then. Its log has three records, of which one is 19 s late, so the unpaid sale 15 s before its end is `undecided`. A cluster, and the build before, give `broken`. The repeated key that it tests is still read rightly.

To ignore a lone straggler would mend that. But a log that has had one such record may have the sale's payment in its next file, and `theEndsOfALogThatIsOutOfOrderAreUnknown` has just that case. The old bug gave false verdicts, so the fix stays. `TraceTest.butOneStragglerFarBeyondTheLatenessCostsNoVerdict` is marked, as **lone-straggler**.
