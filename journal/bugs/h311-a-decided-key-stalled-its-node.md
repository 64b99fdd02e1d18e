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
- An owner could name the rows for which it has had needless matches. That would also end [what is open](#still-open). But a row may go only once a saved cursor covers the news, or an owner with an older store would miss matches. So the settler would need the same list, and a new frame.
- A settler could join the epoch again, and delete what matches. A row that has only a prefix of its key may have matched falsely in an earlier session, and nothing would show that.

**Result.** In the reproduction the short rule stays 0.2 s behind. The node uses 1 to 2 s of processor time in 10 s, where it used 11.

**Tests.** `TableScannerTest` counts the deleted rows that scans walk, and compares scans with a sorted set, also during writes. `DecidedRowsTest` shows that all satisfied rows go. The third fix has only the reproduction.

**Cost.** A put into a remembered range takes two seeks. Each table remembers up to 8,192 ranges, of about 200 bytes each. A new leader walks each run once more. No format or message changed.

## Still open

H311-rest: a row goes early only if one match at one node has satisfied it, or if its window has no end. Other rows of decided instances stay until their windows end: those of counts and sums, those at a large group's keepers, and those of an alternative that was not needed.
Each later event with their key visits them, and tells their owner. That work is counted, so short rules go on, but the node's other stored instances can be late. `DecidedRowsTest.soDoThoseOfACountThatHasBeenReached` is expected to fail.
