# Passes waited for a ledger that had sealed in advance

A model found it by reading `PastFeeds`, and showed it on real processes. It was never released.

**How it showed.** Five ledgers ran with no fault, and an idle one sealed five minutes at once. Holds were captured in their own epoch, under `eventually[0,20s]` at the group. Of 21,000 verdicts, 12,600 and 14,494 came over 4 s late in two runs, by up to 19 s. Before there were passes, they took 0.6 s.

**Cause.** A router took the newest epoch of any node for the present. So every timely search looked late, and went to a pass unless its flow had a rendezvous already. A pass then counted as being fed until most members had reached its end, which was a whole window in the future. All further searches waited for that with no route.

**Fix.** Both questions now go by the epoch that most members have told of: whether a search is late, and how far a pass must be fed before the next may begin.

What a pass may cost, and what a rendezvous forgets, still go by the newest epoch. The median stands still once most members have closed or stopped, and a rendezvous would then forget nothing.

**Test.** `LateSearchesTest.noSearchWaitsForMembersToReachOneThatSealsInAdvance`.
