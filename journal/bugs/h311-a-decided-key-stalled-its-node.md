# H311: a key whose stored instances were all decided stalled its node

Found by a model that tested the limits of release 0.3.0.

**How it showed.** One event met 600,000 stored instances of a key. Then 50 events a second, a fifth of them with that key, stopped the node's monitor, and each successor's.

**Causes.** There were three. The report named the first, so we mended that, and the reproduction still failed: a short rule was 33 s behind. Stacks of the monitor then showed the others.

| what each later event did | fix |
| --- | --- |
| It stepped over the key's deleted rows in RocksDB, which counted as one unit of work | `TableScanner` gives up after 128 deleted rows, walks the run once, and remembers it as a range with no row. A new row divides the range. This serves every table |
| It visited 469,000 rows that had never been deleted, and told their owner of each again. A feed remembered only 131,072 satisfied rows | `SatisfiedRows` puts further keys on the scratch disk, and they are deleted a page at a time |
| It merged the deletions that were not yet saved, for one unit of work. So a step could join epoch after epoch, and never reach its commit | Those count as work |

**Options that were weighed, and not built.**

- A compaction of the range drops the deleted rows for good. But each file of the first level spans all digests, so a key whose instances end one by one would have the whole level rewritten every few seconds.
- An owner could name the rows for which it has had needless matches. That would also end [the other rows](#the-other-rows-of-decided-instances). But a row may go only once a saved cursor covers the news, or an owner with an older store would miss matches. So the settler would need the same list, and a new frame.
- A settler could join the epoch again, and delete what matches. A row that has only a prefix of its key may have matched falsely in an earlier session, and nothing would show that.

**Result.** In the reproduction the short rule stays 0.2 s behind. The node uses 1 to 2 s of processor time in 10 s, where it used 11.

**Tests.** `TableScannerTest` counts the deleted rows that scans walk, and compares scans with a sorted set, also during writes. `DecidedRowsTest` shows that all satisfied rows go. The third fix has only the reproduction.

**Cost.** A put into a remembered range takes two seeks. Each table remembers up to 8,192 ranges, of about 200 bytes each. A new leader walks each run once more. No format or message changed.

## The other rows of decided instances

That left the rows of counts and sums, of states, of a large group's keepers, and of an alternative that was not needed. They stayed until their windows ended, and each later event with their key visited them.

To release every such row would nearly double the bytes of a stored instance that is decided early, and most keys never come again. So an owner counts the rows that it leaves behind under each key (`BusyKeys`), and from the ninth on releases them, as it does those with no last epoch. That needs no new frame.

`DecidedRowsTest` and `PileUpTest` show it. It costs a row and a release for each such obligation. The counts are in the heap, and begin again after 16,384 keys or a failover, so a key leaves eight more rows each time.

## Still open

H311-rest: the obligation of a step is not released before its last epoch. Our first version did release it. But a step can end while its instance stays open, and by reading, an owner with an older store could then miss the match that had ended it. No run showed that.
The same reading holds for a step with no last epoch, which has always been released. It needs a store that goes back by less than a heartbeat, and was not tried.

`DecidedRowsTest.andThoseOfSteps` is expected to fail.
