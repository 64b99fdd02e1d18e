# W207: a restatement left keys off

**Found by** a model that tested sources at 2ac8620d. With no fault, payouts from frozen accounts were `met`.

**Cause.** A service sent its stored freezes again after a restating record, and they passed for repeats. By arrival, a restatement in ten posts got ten times, so keys were off until theirs had come.

**Fix.** A repeat that changes a state is kept aside in its epoch, and counts at the seal if a restatement has its time. So the restating record may come in a later post, or from another partition.
By arrival, an id from before the restatement counts as new. Changes that follow in further posts are marked as delayed, and the epochs of the restatement are held until it has paused for a second.

| other ways | why not |
| --- | --- |
| put the time into each such record's id | A freeze that is sent again with a new time, after its thaw, would count twice |
| give the further posts the restatement's time | A real freeze among them would be moved back, and a payout before it would be `broken` |
| end those epochs as gaps | A gap makes every key unknown, which undoes the restatement |

**Cost.** By arrival, verdicts wait for a second after each restatement, and instances that read a key before its post has come are `undecided`.

**Test.** `DoubtsTest.aRestatementKeepsTheKeysWhoseEventsHaveOldIds` and `byArrivalTheRestOfARestatementMayHaveHappenedWithItsStart`.
