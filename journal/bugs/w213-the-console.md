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

**What is left.** A verdict does not name the nodes that it asked, so a node's page cannot list the instances that failed for want of its events. Where no deadline says when a verdict came, its place in the list can be 10 s early, and earlier once its partition's replicas have restarted. The overview's feed orders what came before it was opened by the events' epochs.

`LogGrowthTest.aVerdictIsDatedToWithinTwoSeconds` shows the 10 s, as K61. Steps of a second would cover under three hours in the same memory, and "Last day" would then miss backlogs. Times in the log itself would mend all of it, and were not built.
