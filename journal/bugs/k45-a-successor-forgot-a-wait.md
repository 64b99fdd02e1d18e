# K45: a successor forgot how long a writer had waited

Found by the model that wrote [the rule for such waits](../a-hole-across-a-hold.md).

**How it showed.** A writer blocks on a post through an outage of 20 s, and gets it saved. The leader changes again before its next post. That post's leap became a gap.

**Cause.** The wait was only in the leader's memory.

**Fix.** A writer's saved habit has the wait and where it stood, so a successor knows what its predecessor did and assumes nothing more. It takes the writer to have been heard at the end of that wait. Otherwise the stuck post, sent once more because the failover lost its answer, would count the wait twice, and excuse a real loss.

**Cost.** About 9 bytes in an entry of a writer that has just waited, in version 15 of the journal.

**Test.** `DroppedPostsTest.aSuccessorTakesOffTheWaitThatItsPredecessorSawAndNoMore`.
