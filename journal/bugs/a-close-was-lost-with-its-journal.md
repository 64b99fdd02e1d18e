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

That fix did not wait for the answer. With the control log away, an emptied journal acknowledged epoch 1 though it had closed before it. A local journal now takes no batch until it has the answer, and its own close waits for the record even in one site.
`LostSiteTest.itTakesNoEpochBeyondThatCloseWhileTheControlLogIsAway` failed before. The cost is that a local journal which starts, or closes, while the control log has no leader answers 503 until it has one.

A model that tested this at 20de3307 restarted all machines but one. The control log then [has no leader](p6-one-dead-and-one-restart.md), so the node answered 503 until the third was back, where 0.2.0 took events at once.
We kept the fix: a sound disk looks the same as an old one that lacks its close, and no verdict comes in that state anyway. `ReplacedLocalJournalTest` used to begin with only two seats, and now starts all three. What it had asserted is the marked test `aMajorityOfTheLogWillDoForThat`.
