# Repeats in a long backlog became a gap

Found by a model that tested the fix of [an outage's backlog](an-outage-ended-before-it-was-read.md), which had caused it.

**How it showed.** A topic held 90 minutes of sales, and then its first five minutes again. Every event was saved in time, but 30 of 540 unpaid sales were `undecided`.

**Cause.** The scan took each repeat for a record that was still to be saved. Seals waited for it until the room was full, and then gave its second up as a gap.

**Fix.** The scan keeps the ids of up to 100,000 such records, and stops waiting for one once its original is saved.

Beyond that many, or once the originals' ids had left the heap, the needless gap at first remained. Before it gives a second up, the node now looks for the kept ids in the journal. If it had no room for some, it scans again, and passes over the repeats of what it has saved meanwhile.

**Tests.** `BacklogScanTest.butNotThatOfARepeat` and `norThatOfRepeatsWhoseIdsHaveNoRoom`.

**Cost.** Those ids take up to 3 MB. A backlog with more such repeats is scanned again at most once for each time that it fills the room for open epochs.
