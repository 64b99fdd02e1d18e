# Journals are held back

**Still open, in part.** Each journal is now [trimmed by its own claims](../trimming-each-journal.md). Before that, one low watermark for the whole cluster let a silent node, or a rule that looked far back at one node, keep every journal from being trimmed.

A journal still grows while a node that can read it is away, since that node's saved or unsent events may ask about any epoch since it left. It also grew while a settler stores obligations more slowly than their owner makes them, which [reached 7 GB](../the-figures-for-days.md#the-run-of-100-million). The ledger is [now slowed for that](../storing-a-part-of-an-epoch.md#when-the-ledger-outruns-the-stores), and for its own store: `OutrunStoresTest`. A disk that fills refuses events, and `status` names the owner that journals are kept for (`DiskRoomTest`).

**Tests.** `JournalClaimsTest`, and `DurablePathTest.aLongLookBackHoldsBackOnlyTheJournalThatItReads`.
