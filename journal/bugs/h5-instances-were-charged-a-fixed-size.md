# H5: open instances were charged a fixed size

Found by the review of `79f4c43`.

**How it showed.** Triggering events with long texts, or with hundreds of rules, killed each replica in turn, and ingest never refused anything.

**Cause.** A triggering event counted as 260 bytes, whatever its texts, slots and residuals took. A checkpoint was limited by the number of events in it, and is copied
about ten times on its way to the disks. The epochs kept between settler and owner counted 256 bytes an event.

**Fix.** A group weighs its event, its slots and its residuals (`Footprint`). A residual that is sure to come is charged from the start. Matches count at the size of their arrays, for as
long as anything holds them. The pending set and the tables of loaded epochs count too, and so do the real sizes of kept epochs. Checkpoints take on instances up to 1/128 of the heap, in bytes.
Instances that outgrow the share after they were opened are evicted, newest first, and opened again when a quarter of it is free.

At first the spill store was left out. For `status` it keeps a count for each rule of each epoch, so one event an epoch with 300 rules took ten times what it was charged,
and a ledger that stayed silent for some hours would have filled the heap. Those counts are now smaller, and charged.

**Tests.** `InstanceHeapTest` has long texts, many rules, a silent ledger and growth. `HeapEstimateTest` weighs every monitor against what it has charged, under random rules. It allows a quarter more, and
1 MiB besides the small shares. It shows that an owner's charge is close, and that obligations at settlers and hubs are still charged too low.

**Cost.** An ordinary instance with a long deadline counts about a tenth more, so a node refuses that much sooner. Opening a group reads the lengths of its texts, which was not timed.
Beyond about a million old instances at 3 GiB, journals keep more.

**With heaps of 3 GiB,** checked from outside at `5383b3e`, with replicated journals. Ingest answered 429 after 176,106 triggers with texts of 4,000 characters, at a live heap of 807 MiB. With 400 rules to a trigger it did so
after 100,632, at a live heap of only 126 MiB, where 830 were charged. No process died, then or in 30 s after a kill of everything. The instances were left open, so no verdict was checked.
