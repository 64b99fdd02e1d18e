# A flood of small epochs overfilled their room

**Fixed.** A model found it [by reading](limits-that-only-the-journal-had.md#memory-and-work-with-no-bound-on-the-new-core).

**How it showed.** Epochs of one instance each that waited for an absent node, at 100 times the usual pace, took 3.9 MB of a heap of 8 MiB, where their share is 2.9.

**Cause.** A census of the heap found 1,126 slabs and 6,396 pending epochs. Slabs and held instances were counted by their rows alone, and nothing counted those objects. An earlier try had charged more for parked epochs, which were counted already.

**Fix.** A slab counts 1,500 bytes besides its rows, and an epoch with held instances 400. The same run then takes 1.9 MB, and 2.6 at the most that we saw.

**Cost.** In that heap the node had declared 5,468 of the 15,000 epochs by the end, where it had declared 8,696.

**Test.** `WeighedMonitorsTest.epochsThatWaitForAnAbsentNodeStayWithinTheirShare`.
