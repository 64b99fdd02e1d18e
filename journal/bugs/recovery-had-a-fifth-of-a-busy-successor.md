# Recovery had a fifth of a busy successor's time

**Partly fixed.** A model found it while it looked into hand-overs of 7 to 12 s at full size.

**Cause.** A node with workers multiplied the budget of its new epochs, and not that of the instances which its predecessor had left open.

**Fix.** [They share it evenly](../what-a-successor-replays.md#a-share-for-the-old-instances), which makes new epochs a little later meanwhile. The rest of that delay is want of processor time.

**Test.** `BusySuccessorTest`.
