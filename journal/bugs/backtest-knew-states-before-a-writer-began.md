# The rest of W325: `backtest` knew states before a writer's file began

Found by a model that attacked the fix of W325.

**How it showed.** One writer's log began a minute after another's, and lacked an `opened`. Audits in that minute and after it were `broken`, with "no open".

**Cause.** The gaps between a node's first record and its first whole epoch kept its states. That was sound while they were one epoch at most, but the fix of W325 made them last until the last writer began.

**Fix.** If a writer's files begin in a later epoch, those gaps make states unknown, as any other does.

**Test.** `TraceTest.statesAreUnknownAfterAWriterThatBeginsLater`.

**Cost.** For `"states": "off"` to count, each writer's file needs a record in the node's first epoch.
