# H24: a settler could read an epoch just as it was trimmed

Found by reading the code.

**How it showed.** It was read in the code. With a journal that is trimmed at that moment, the monitor threw, and had to start again.

**Cause.** A pass of a rendezvous is rounded outwards, and a new history loads more than is asked, so both can read epochs that have been released. So can the search for an obligation that has just ended.
Each first looked at the journal's oldest epoch, but another thread trims the journal, and could do so before the read or during it.

**Fix.** These three use `ReleasedEpochs.readIfKept`. If a read fails and the journal no longer has that epoch, they leave it out, as they do those that were gone before. Any other failure is thrown as before.

**Tests.** In `CatchingUpTest`: `aFeedOfThePastLeavesOutEpochsThatAreTrimmedAsItReadsThem`, and the two after it.

**Cost.** None.
