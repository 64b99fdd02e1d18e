# W58: unread epochs looked empty, and `find` forgot what the log still held

**Problem.** Past the journal's retention, `explain` printed "no match through" an epoch that it could not read, under a verdict that listed two matches there.
The replay knew those epochs as unknown, but the answer had only a watermark and declared gaps. And `find` searched only journals, so a broken payment vanished after ten minutes.

**`explain`.** An obligation now names its unread epochs. To list them as gaps would have blamed the ledger.

**`find`.**

| way | verdict |
| --- | --- |
| an index of the log by value | any age in constant time, but a new stored format, and work on the path of every verdict |
| **scan the log, passing over met verdicts unread** | built. It costs nothing until somebody asks |

A scan is bounded by time, so in a long log it may stop before an old verdict. It then says where, and `--from` bisects to any part. How far two seconds reach was not measured.

[An index](../an-index-of-the-log.md) has since replaced this search.
