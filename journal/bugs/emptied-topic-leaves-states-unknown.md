# emptied-topic: a new cluster on a topic whose old messages had expired lost `"states": "off"`

**Found by.** A model that tested the fix of W107, which brought it in.

**How it showed.** A topic's only message was deleted 65 s before the cluster was made. Twice, 20 of 20 sales were `undecided`, which e2d2d397 judges `met`.

**Cause.** `FirstOffsets` reported a loss wherever messages were deleted and no old one was left. The gap covered the only epoch that turns the states off. At the reader's first look, such a partition is the same as one whose first event of the cluster's time was deleted.

**Fix.** `up` and `place` ask the brokers where each partition's old messages end, and only then fix the first epoch. The answer is the file `workload/offsets-at-birth`, which `pack` and `backup` copy. Messages that are gone from before those offsets are no loss. If the answer came during the first epoch, that one is a gap, and states begin off all the same, as over HTTP. The reproduction now gives 20 `met`.

**Test.** `TopicReadingTest.messagesThatWereDeletedBeforeTheClusterBeganAreNoLoss`.

**Cost.** Making such a cluster starts one more JVM, and waits up to 10 s for brokers that do not answer.

**Where the gap stays.** If the brokers did not answer, or the first epoch was set in the past. A deleted message may then have been the cluster's, and nothing shows otherwise. Take two topics with one deleted message each, of an hour before the cluster's birth and of just after it. The brokers say the same of both, and the retention proves nothing, since anybody may delete records. `TopicReadingTest.norAreTheyIfTheBrokersDidNotAnswerWhenItWasMade` and the test after it are those two, on a real broker.

**Also considered.** To leave out the gap, or to turn the states off after it, would bring back W107's wrong verdicts.
