# W320 to W324: the console showed all-clears that were false

Found by a model that used the console in Chromium at `67d68aa7`, with four nodes, exact writers and two partitions.

| id | what it showed | cause | fix |
| --- | --- | --- | --- |
| W320 | "No verdict is broken" for two minutes, after one slow answer | Broken waited 30 times as long as its last search had taken, and took a pause of the process for a costly search | A page with no failures reads again after 3 s, always. Another goes by the quicker of its last two searches |
| W321 | What was logged while a replica was paused ranked as the newest | The replica dated verdicts by when it applied them | See below |
| W322 | "nothing" came back in epochs that were trimmed | A step with no news was called empty, whatever had been read | A step names the nodes that were not read, or have not answered. A story with no outcome opens by saying that it cannot show which node failed, since a first step that was not read hides all later ones |
| W323 | "all keeping up" for over 20 s after all writers stopped | A source counted as sending until it was stalled, which allows for a failover | The banner names a source that says it waits, or whose exact writers are 50 epochs behind the clock |
| W324 | Find and Sign in never ended at a paused process | Only polling had a limit | Every request has one, and is called overdue after 7 s |

Smaller ones: "Failed to fetch" now says that the process cannot be reached. A list is held by the keyboard's focus, and no longer by a click's. Find has a field for earlier epochs. On a phone, Rules leaves out its labels and shares. The badges' text is darker, which has no test.

## W321: when was it logged?

The log has no times, so `LogGrowth` notes when a replica sees it grow. That is a lower bound only while the replica is up to date.

| way | trouble |
| --- | --- |
| Date growth by the look before | A replica that wakes looks once before it has caught up |
| Date only what the replica proposed itself | After a failover, a backlog that was just logged would be missing from "Last hour" |
| Put the leader's time into each command | Exact, and it would outlive restarts too. It is a new stored format, and was not built |
| Date what comes after an absence by the start of that absence | kept |

An absence is 3 s between two looks, or no known leader. It ends when the replica leads, or has followed for as long again.

**On real processes,** once each, before and after. With a log's leader paused for 30 s, a verdict ranked up to 229 epochs after its event, and then up to 6. Chromium's banner changed 32.5 s after the writer stopped, and then 8.1 s. W322 was not repeated on trimmed journals, so the cause of its wrong node is a guess.

**Tests.** `LogGrowthTest`, which has no real pause. In Chromium: `LiveConsoleTest.aSlowAnswerDoesNotLeaveAnAllClearStanding`, `findAndSignInComplainOfAPausedProcess` and `aListIsLetGo…`, `ConsoleTest.aStorySaysNothingCame…` and `theBannerSaysAllIsWell…`, which use made-up answers, and `ConsoleListsTest.rulesFitsAPhone` and `findCanGoOn…`.

**Cost.** A page that is filtered to a rule with no failures repeats a costly search every 3 s. Exact writers that post less often than every 5 s turn the banner amber. A backlog that was logged during an absence counts as logged at its start.

**What is left.** A follower that lags while it still hears its leader dates verdicts too late. The rest of K61 and K62 is in [W213](w213-the-console.md).
