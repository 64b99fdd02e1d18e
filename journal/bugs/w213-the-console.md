# W213: the console showed wrong counts, and all-clears that were out of date

Found by a model that used the console in a browser at 2ac8620d, with four nodes and two partitions.

| what it showed | cause | fix |
| --- | --- | --- |
| 79 broken for 406 after a failover | Rules added up the counters of processes, which begin again at a restart | Each partition's leader adds what it has passed over. See below |
| "No verdict is broken" 46 s after a break, and 557 for 636 after a restart | Long and chosen times were read every 120 s | The pause is 3 s plus 30 times what the search took. The page says when it read, and reads again before a warning goes |
| A long deadline that had just passed was in row 159 of "newest first" | Its rank was the latest epoch in its own quiet partition | The rank is also no less than its deadline, or than when its replica saw it come. "All" goes by that too |
| "7 of 7 processes up" and a green "live" while the process was paused | A request waited 15 s, and the feed for ever | An answer is overdue after 7 s. The feed asks for the cursor every 2 s, and reconnects after 7 s of silence |
| "Failed to fetch" for good in Find and Explain | They asked once | They ask until they get an answer or a final refusal |
| A row was missing under the pointer | The list was held, in silence | It says so, and is drawn when it is let go |
| One dot covered another | | A dot has its number of events, and they are written out |
| "Nothing was broken" at a node that never paid | The list is of the node's own instances | It says that |

Smaller ones: 7.50 was shown as 7.5, and an absent field as "null". "Open instances" always had a ≥. An unseen character in a token gave a raw error. Find trimmed its value. A removed rule's page did not say so. A story was wider than a phone.

## The counts

Three ways were weighed, and only the last was built.

| way | trouble |
| --- | --- |
| Keep the counts in the partition's snapshot | A new format, work for each verdict at every replica, and nothing for the verdicts that are already logged |
| Keep them in the index of each chunk | With 5,000 rules that is over 15 KB a chunk, and a list cannot give up the share of a deleted chunk |
| The leader notes the ranges that its counter has passed over, and reads them when somebody asks | kept |

So a cluster that nobody watches does no more work than before. A request reads for half a second at most, and the answer says if some is left. In one run, the leader was stopped and started three times while 30 million verdicts were logged, and then the whole log was restarted. The counts ended exact. A request counted about 10 million, so a day of a full-size partition would need the page open for hours.

**Tests.** `LiveConsoleTest`, `ConsoleListsTest` and `ConsoleTest`, in Chromium, `LogSearchTest` and `SkippedVerdictsTest`.

## K61: verdicts were dated in steps of 10 s

So one could be listed 10 s too early, or be left out of a period that had begun just before it. Steps of a second had been thought too dear, but the cost was in two trees of boxed numbers. Two arrays hold 100,000 steps in 1.6 MB, about what those took for 10,000, by estimate.

**Tests.** `LogGrowthTest`, and `LiveConsoleTest.aPeriodHasAVerdict…` in Chromium. The first form of that passed without the fix, since its period began exactly on a step.

**Cost.** Replicas agree less often on a verdict's rank. So if a failover comes between two pages of a list, the second can repeat or skip rows of a second or two.

## K62: the counts of a long log took hours

The page asks every 5 s, and each request counted for half a second. Once asked, the leader now goes on by itself: for five sixths of the time if it has processor time to spare, and else for a tenth.
To have followers count all along was dropped on paper, since the first seat restarts and takes its lead back.

**Test.** `SkippedVerdictsTest.aCountThatWasAskedForOnceGoesOnToItsEnd`. On real processes, once: after a restart with 26.5 million verdicts, the first request counted 12.8 million. One that came 4 s later was exact, and took 0.12 s.

**Cost.** To open Rules after a restart takes most of a core at each leader until its log is read, even if the page is closed again.

## What is left

A verdict does not name the nodes that it asked, so a node's page cannot list the instances that failed for want of its events. Where no deadline says when a verdict came, its place in the list can be too early once its partition's replicas have restarted, as the marked `LogGrowthTest.soIsOneFromBeforeARestart` shows (K61-rest). The overview's feed orders what came before it was opened by the events' epochs.
A day of a full-size partition still takes some minutes to count, by estimate. Times and counts in the log itself would mend both, and were not built.
