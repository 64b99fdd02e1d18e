# W20: a restore of the log gave the number of a saved event's type to another

Found while writing W7's fix.

This has the cause of [W7](w7-nodes-judged-by-an-undone-version.md), and was found while looking for more of it.

**How it showed.** A version declared `refund`, and a node saved one. The log was put back, and the next version declared `chargeback`, which got the same
number. A rule then took the saved refund for a chargeback, and was `met`. Ingest also went on reading batches by the undone declarations.

**Cause.** Journals outlive a restore of the log, and held types by number. A process's list of events only ever grew.

**Fix.** Journals hold a type that was added after the start by a code, a 31-bit digest of its name and fields (`AddedTypes`). Readers turn that into the
number that the declaration has now. If it has none, the event is undeclared until the same declaration comes again. `apply` refuses the rare pair of declarations with one
code. Ingest takes its list of events from the process's replicas whenever they have another version. That [was not enough](w30-an-event-was-saved-by-an-undone-declaration.md).

**Test.** `UndoneEventsTest`.

**Cost.** Four more bytes in the journal for each event of an added type, and a pass over each epoch that is read. `journal` changed its meaning.
