# H30: `explain` of a rule about a state killed one replica after another

Found in a review of the fix for H27, on real processes.

**How it showed.** On real processes with 128 MiB, a node turned 1,500 keys on in each epoch and as many off, while another ledger was silent for 1,100 epochs. It held 26 MiB, and every verdict was right.
One `obligo explain` then ended its leader with `OutOfMemoryError`, and a second ended the successor, which left the journal without a majority.

**Cause.** `JournalQuery` loaded all the keys of the checkpoint, and followed every key through the journal from there, for up to 2 s. That is the very past that the settler had left to the journal because it did not fit.

**Fix.** It loads and follows only the keys that it is asked about.

**Test.** `ExplainedStatesTest` failed before the fix, when an inquiry about one key of 100,000 allocated 27 to 30 MB. It now allocates under 2.

**Cost.** None.
