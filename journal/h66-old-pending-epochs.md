# H66: one day-long hold in each epoch filled the log

## The problem

Five nodes each opened one hold of a day in every epoch, with a tenth of a default partition's heap. After two hours the log had no room, and no rule got verdicts.

The report said that an epoch of 11 bytes was charged 200. The first guess was a wrong constant. It was right: an epoch was an `EpochInstances`, a `CompactedEpoch`, an array and an entry in two maps,
which add up to about 196 bytes. Lowering the charge would have swapped a full log for a full heap.

## Options

| option | charge for such an epoch, with two copies | lasts, by that charge | |
| --- | --- | --- | --- |
| objects, as before | about 220 | 2 hours | |
| **pages of bytes** (`PackedEpochs`) | about 32 | about 14 hours | built. No stored format changes |
| pages in snapshots too | 27 | 17 hours | not built. It changes a format, and is still under a day |
| runs of equal epochs, as a hub has | 0 in this case | | not built. Real epochs differ in their indices, so it would only pass the test |
| old epochs on disk | 0 | as long as the disk | not built: see below |

A page is 2 KiB, and a change copies one. Epochs over 512 bytes stay objects. A snapshot is read straight into pages, since adding epoch by epoch would copy a page for each.
The log packs whatever it has compacted. The old core's owners hold on to their epochs' objects, so they do not pack. The new core's pack what they have handed to the store.

`DayLongHoldsTest` is the reported case, 2.5 hours long. **A whole day of it still does not fit.**

## What the disk needs

A verdict is coded against its epoch's entries, and both ends must have those. So a lease cannot leave old epochs out until records have a second form, which names an old instance outright.
Snapshots would then have to name files of the store. That is a new version of two stored formats. It would also end the two largest costs in [the durable path](the-durable-path.md) that grow with what is open.

## Found on the way

- Compaction was due every so many epoch numbers. A sparse ledger passes that many with each declaration, so each walked all pending epochs: 22% of a backtest of 35 days. It now counts declarations too, and takes 5%.
- A log that ran short compacted its epochs at once, but packed them only later. So it told owners to postpone while it had room to find. It now does both at once.
- A record that overtook the one before it was ignored, and sent again after 700 ms. With up to 20 ms of jitter and no fault, verdicts of the new core came after 6 to 10 epochs. The hub now proposes such a record again (`EarlySegments`).
