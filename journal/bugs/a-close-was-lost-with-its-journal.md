# A close was lost with its journal

Found by the model that fixed [H103](h103-a-closed-node-of-a-lost-site-opens-again.md), by reading.

**How it showed.** A close was acknowledged while the control log was down, so only its site had it. And a closed node that was replaced without `lose-site` took epochs after its close, though a verdict rested on there being none.

**Cause.** The control log's record followed the acknowledgement, and only stand-ins and their successors read it.

**Fix.** If one of several sites holds most of a journal, a close is acknowledged only once it is recorded. Any ledger's journal that has lost epochs reads the record, refuses epochs after the close, and closes when it gets there.

It does not end the lost epochs as a gap by itself, since their ledger may send them again. A source closes only when it is retired and silent, and does that again.

**Tests.** `LostSiteTest.aCloseIsNotAcknowledgedWhileOnlyItsSiteHasIt` and `.aNodeThatIsReplacedWithoutLoseSiteClosesWhereItHad`.

**Cost.** Such a close waits for a commit of the control log, and gets status 503 while its site is cut off.

**What the first fix missed.** A model that tested it refilled a local journal at once, and that never closed: it had not noticed its loss, and so never asked. A local journal now asks at every start.
`LostSiteTest.aLocalJournalThatIsRefilledAtOnceClosesWhereItHad` shows it.

That fix did not wait for the answer. A local journal's first batch now waits up to 2 s for it, and its own close waits for the record even in one site. `ReplacedLocalJournalTest.theFirstBatchAfterItsDiskIsLostCannotPassItsClose` covers that.

**What the second fix missed (lost-close).** If the control log was away for longer, an emptied journal acknowledged epochs beyond its close. `LostSiteTest.itTakesNoEpochBeyondThatCloseWhileTheControlLogIsAway` was marked for it.
Waiting for as long as it takes was built, and passed that test. But a model that tested it at 20de3307 restarted all machines but one. The control log then [has no leader](p6-one-dead-and-one-restart.md), so a node with a sound disk refused all events until the third was back.
A sound disk looks the same as an old one that lacks its close. The open case also needs a ledger that sends beyond its own close, so we undid that.

**The third fix.** A review proposed that only an empty folder should wait. That leaves the old disk, and would make a new cluster's ledgers wait for the control log. Neither is needed.
A local journal already must hear from two of its partition's three processes before any acknowledgement. Those now keep the close too (`CloseWitnesses`), as a file that needs no leader. A close is acknowledged once two have synced it, and a process takes no batch until two have answered.
Any two share one with the first two. So the close is found unless that one's disk is bad as well, and the control log is away too.

The marked test expected status 503 during the outage, and 409 afterwards. It now demands the 409 at once, for an old disk too, and that a sound journal takes events meanwhile.
