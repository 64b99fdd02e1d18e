# K103: a replica could need several snapshots to catch up

**Fixed in part.** It was left over from [H26](h26-a-replica-fetched-snapshots-for-ever.md), which a model found.

**How it showed.** A leader held at most 16,384 entries for a follower that was fetching its snapshot. That is some minutes' worth, which a fetch over [a narrow link](../narrow-links.md) easily outlasts.

**Cause.** Ratis keeps each entry that it has in the heap, and entries that a snapshot had replaced were never sealed.

**Fix.** They are now sealed like any others, so their number has no limit. A hold ends when it takes a quarter of the free space, or its follower has been silent for five minutes.

**Still open.** A hold belongs to one term, so an election during the fetch brings a second snapshot, and so does a leader that is short of room. That one costs only the files that are new.

**Cost.** A slow follower can take that quarter for longer.

**Tests.** `CatchingUpTest.theEntriesThatAreHeldForAFollowerAreTakenFromRatis`. No test writes 16,384 entries during a fetch. `TooManyFaultsTest` (H26-rest) stays marked as a race.
