# emptied-topic: a new cluster on a topic whose old messages have expired loses `"states": "off"`

**Still open.** `TopicReadingTest.messagesThatWereDeletedBeforeTheClusterBeganAreNoLoss` shows its cause. The fix of W107 brought it in.

**Found by.** A model that tested that fix.

**How it showed.** A topic's only message was deleted 65 s before the cluster was made. Twice, 20 of 20 sales were `undecided`, which e2d2d397 judges `met`.

**Cause.** `FirstOffsets` reports a loss wherever messages were deleted and no old one is left. The gap covers the only epoch that turns the states off.

**Why it is open.** At the reader's first look, this partition is the same as one whose first event of the cluster's time was deleted. To leave out the gap, or to turn the states off after it, would bring back W107's wrong verdicts, which are worse.

**A fix that is left to try.** Save the partitions' first offsets before the cluster's first epoch begins. That needs a new stored format, and the brokers when the cluster is made.
