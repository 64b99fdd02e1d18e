# H8: one failover stalled a busy node's verdicts for over 90 s

Found by the review of `79f4c43`.

**How it showed.** A node with 100,000 events a second was asked about 200 indexes, each with its own look-back. After one `kill -9`, the verdicts that
needed it stopped for more than 90 s. Before, the same load had taken under half a core.

**Cause.** The new settler's work multiplied in two ways. It read the journal once for each distinct look-back, nearest first. And in every step it went
through all deferred obligations again, while it read only 10,000 events.

**Fix.**
- `HistoryLoader` reads one pass for all histories whose pasts are about equally long. Passes of different lengths take turns, so that a look-back of an hour
  does not hold up one of a second.
- A deferred obligation is kept by whatever it waits for: the loader, `Backfill` or `OldStates`. Nothing looks at it until that is done.

The same case is now on time again 10 s after the kill, and was after 15 and 21 s on a crowded machine.

**Tests.** In `CatchingUpTest`, `indexesWithManyLookBacksShareTheirPassesThroughTheJournal` counted 18,644 reads of 590 epochs before the fix, and
`deferredObligationsCostNothingWhileTheyWait` fourteen times the work that it allows.

**Cost.** A history is copied once, when its past is joined to it. No format changed.
