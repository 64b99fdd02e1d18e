# H19: a node that was behind never answered about a new index

Found by the review of `79f4c43`.

**How it showed.** While a node was behind with its own instances, a question about an event type that nobody had asked about got no answer. One such
question also tipped a node that was 88% busy into an overload that did not end.

**Cause.** A new history was of use only once it had been read up to the present. That reading had half a step, while the present moved on by a whole one.
`Backfill` and `OldStates` chased the present at the same speed. And `Backfill` swept upwards for as long as any obligation was ahead of it, so an owner that stayed
far behind starved all older ones.

**Fix.**
- A history takes new epochs from the moment it is begun. Its past is read apart and joined on, so what is left to read never grows.
- Each kind of reading has its own share of a step, and that grows by two old events for each new one that was taken.
- Once an obligation waits for the next sweep, newcomers wait with it (`SweepOrder`).
- `OldStates` moves its snapshot on before it begins a replay. It used to get only what replays left over.

**Tests.** Four tests of `CatchingUpTest` failed before the fix: `aReplayOfStatesReachesThePresentOfANodeThatIsBehind`, `aNodeThatIsBehindAnswersAboutANewIndex`, `aSearchFromLongAgoReachesThePresentOfANodeThatIsBehind` and
`anOwnerThatStaysFarBehindDoesNotStarveAnOlderObligation`.

**Cost.** While a node that is behind has a past to read, its own instances get less of its time. No format changed.
A sweep goes upwards, so an obligation with a short past that is not in memory may wait for the rest of one sweep and a part of the next, however long their pasts are.
