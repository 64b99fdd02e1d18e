# W134: a lost journal dropped an added field

Found by a model that tested changes of rules at e2d2d397.

**How it showed.** A node with `journal: local` lost its disk, and its ledger sent everything again. 60 of 105 sales that were acknowledged with a fee were `broken`.

**Cause.** After a start, only the journal's own note says which fields were added, until the monitor has heard the rules. The note went with the disk, and its absence was taken to mean that none were. The same holds for an old disk, a new node, and a replicated journal that takes batches unchecked.

**Fix.** Such a journal's process drops a member of an event only once the control log has told it the declarations. `Ingest.parseWhole` is the one way in for batches. A first draft asked only if the journal was empty, which missed the old disk.

**Second fix.** A replicated journal that had lost all three disks counted as checked a moment before it had saved its note again. By reading, a successor could then drop the field. It now counts as checked only once the note is saved.

**Tests.** `NewFieldsTest.aLocalJournalThatIsLostOrOldDropsNoField` and `aJournalThatLostEveryDiskCountsAsCheckedOnlyWithItsNoteOfTheFields`.

**Cost.** On the new core, a process that starts while the control log is away answers 503 to JSON events with undeclared members, for a local journal or one whose three replicas all restarted. Events without such members, and those of Java ledgers, are still saved.

## Still open

That cost is K79, in `WhileOthersAreAwayTest`. A model looked for a cure, and built none.

- **Trusting the journal's note** brings this bug back. A disk from before a field was declared has the same bytes as a sound one of a cluster that never declared it.
- **Trusting it where the note in the machine's memory vouches for the disk** would help only after restarts of processes, and no local journal has such a note. It is also unproved, since a journal that lost every disk has a floor again before it has its note of the fields.
- **Saving the undeclared members** until the control log answers is safe, but changes the journal's format, and stores what users take to be dropped.
