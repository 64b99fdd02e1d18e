# U9: the storage layer's buffers had no share of the heap

**Fixed.** The buffers that cannot shrink are now [taken off the heap before it is divided](../one-account-of-the-heap.md), which `HeapAccountTest` shows. The other shares of a heap under 1,200 MiB are smaller for it.

Found by the review of `79f4c43`.

**How it showed.** With tiny entries, each replica of a journal held 30 to 45 MiB whatever the heap. A leader also kept up to 4 MiB of commands for its monitor, counted as they are stored. Decoded, small events take over twenty times that.

**Cause.** The bounds were fixed numbers, and one was in the wrong unit.

**Fix.** Journals have a share of 5%, out of what the other shares leave free. Nearly all that a replica keeps goes with the size of its log's files, so that size follows from its part of the share: 1 MiB at 50 MiB or more,
and 256 KiB at 20 MiB or less. The events that are kept for the monitor are counted as they are in the heap, and have ten sizes of a file.
Under a flood of empty epochs, a lone replica was weighed at 38 MiB with files of 1 MiB, and at 16 MiB with files of a fifth of that.

**Tests.** `DecodedEventsTest` shows the events that are kept. `JournalHeapTest` shows that entries go with the share, and that a journal survives a change of heap. No test weighs a replica.

**Cost.** With replicated journals and a heap under 3,000 MiB, a journal has up to four times as many files. A monitor that is over some 150,000 small events behind decodes them from the journal, and sooner in a small heap.

**Proposals.** A hub let 16 MiB of records wait for a slow log, whatever its heap, and they are copied on their way. The storage layer's 64 MiB, at which a leader steps down, is only a backstop behind that.
The hub now takes 1% of the heap, divided among its seats, within 4 and 16 MiB. It drops the rest as before, and owners send that again after 700 ms. So in a small heap, bursts of several owners at once can be that much later.
`SlowLogTest` shows the bound.

**What was left at first.** A replica may take 20 MiB however small the heap is, and a leader keeps the last command that it decoded. A partition lets 4 MiB of proposals wait, which is one owner's window.
