# H6, and the second half of U11: backpressure refused the epochs that would free the room

**Gone with [the old core](../the-switch.md).** `BacklogTest.norDoesAHubWithWhatItTookMeanwhile` guards against it. As it was last described: A full node still takes all that a hub has accepted for it, if more slowly, which can overfill a small heap after a pause. A burst at a peer that is half full can be seconds late, since it waits for credit. A way round: a larger heap.

Found by the review of `79f4c43`.

**How it showed.** A ledger that paused for 10 s got 429 for ever, though the hub was full of obligations that only its epochs could end. So did a settler that
triggered no rule, because other nodes' subformulas counted as its own instances. A node whose instances wait for its own events, or two that wait for each other, stuck in the same way.

**Cause.** Any batch with an event was refused while a room was full. Only a ledger that dropped its events could get past that.

**Fix.** [limits.md](../mechanisms/limits-and-heap.md#why-nothing-waits-in-a-circle) has the argument.

- Events that trigger nothing at their node are never refused for this room.
- `IngestGate` ends a refusal after 2 s if anything waits for the node's epochs. They then wait in the journal, and the owner's own stop protects the heap.
- Subformulas may take a third of the settler's share for instances. Beyond that it has their owners ask for atoms instead, which moves the matches to the owners' heaps.
  The excess counts towards the room for obligations. At first we only refused those owners, which turned away events that there was room for.
- A full owner gives freed room first to the instances that wait in its journal. A backlog of new epochs used to take it all.

We did not want to spare only the node that is furthest behind: with level ledgers that is every node, and an owner does not hear how far the others are until something is due.

**What it broke.** Ledgers that are let in give their owners backlogs. As soon as a full settler had a little room, all its owners sent those at full speed, until its next word reached them.
Sixteen owners made a settler with a budget of 8 MiB hold 11.5. Now an owner catches up at twice the speed of the clock for 5 s after such a word, and sends no subformulas meanwhile. That settler then holds 2.5 MiB, and as many
verdicts come. An owner that restarts with a backlog has heard no such word, so it does the same for its first 1.5 s, which delays its catching up by as much.
Both cases of `BacklogTest` fail without this.

**Backlogs that meet an idle peer** had heard no such word, and overfilled it before it could say one. So did one large epoch from each of many owners. Now a peer grants each asker `Credit` from the room that it has left,
and an owner that has used it up opens no more instances until the peer has acknowledged them. A peer that becomes full says so with that acknowledgement, and the owner heeds it at once. A burst goes straight to its node
once it is more than the credit, since a hub would pass it all on. `BacklogTest.theyDoNotFloodItWithBacklogsThatCameWhileItWasEmpty` and `theyDoNotFloodItOrTheHubWithOneLargeEpochEach` fail without this.

Credit is a new notice in `monitor-packets`, of a few bytes in a session's first message and whenever it changes. An owner that uses it up waits for a round trip, and sends an extra packet. If that peer has just died,
it waits for the first probe, so all its verdicts can be a second late.

**A peer that was paused** is not waited for, since it may be dead, and was sent all that was asked meanwhile when it returned. A hub passed on all that it had taken, too. Credit only slowed the opening of instances.
Now `Asker` sends no more than its credit, and keeps the rest as `Withheld`. Such an obligation has no message number, so no watermark covers it, and a router's holds wait for it.
That alone only put the flood off: a full peer still granted 64 at a time, and each of its answers brought 64 more. So one that is an eighth over its room now grants nodes nothing.
Subformulas that need other nodes do not count for that, or two settlers could stop each other for good.
`BacklogTest.theyDoNotFloodItWithWhatTheyAskedWhileItWasPaused` fails without this, and `noWatermarkCoversWhatAHubWithholds` checks the verdicts.

What a hub passes on, and what is asked again after a restart, now takes a round trip for each grant. A credit of 1, which was never sent, now means none, so `monitor-packets` has a new version.

**Still open: a hub is slowed, and never stopped.** To grant a hub nothing held up the owners that ask little through it, which `ObligationRoomTest` forbids, even if that began only at three times the room.
The hub would have to withhold by owner, and its watermarks cover all owners' messages in one order. `BacklogTest.norDoesAHubWithWhatItTookMeanwhile` is expected to fail.

**Credit made bursts late.** It was raised only fourfold or not at all, so at a hub where others held a fifth of the room it never grew: a burst of 50,000 took 2 s where it had taken 0.3.
Now it is raised whenever the asker is running out, and that burst takes 0.43 s. `CreditTest.aBurstThatFitsInAHubIsOnTimeThoughOthersHoldMuchThere` fails without this.
What remains is a cost of credit. At a peer that is half full, it stays small: a burst that filled the other half took 4 s where it had taken 1, with a round trip of 40 ms.
Simulated at full size for 7 s, Meridian waited for credit only in its first half second, and no verdict after the warm-up took over 418 ms.

**A silent ledger held up rules that did not need it.** An owner stops asking a node once it is `lag_epochs` ahead of it. If that node was full sooner, the owner stopped altogether, and so never got that far ahead.
Now a full peer whose watermark stands still for 2 s stops no owner, since withholding protects it. The other rules are late by those 2 s, and the owner needs room for `lag_epochs` of instances, as for any node that is away.
`CreditTest.aNodeThatFillsUpWhileItsLedgerIsSilentHoldsUpNoOtherRule` fails without this.

**What those two broke.** Both were found by trying to break them, and each test fails without its fix.

- A turn of instances with no deadline lasted as long as one of their obligations was withheld. With one node gone, those that waited for it kept all the turns, and other rules with no deadline got no verdicts.
  Now that prolongs a turn only while the peer acknowledges others: `CreditTest.whatIsWithheldFromANodeThatIsGoneDoesNotKeepOthersFromTheirTurns`.
- An owner took a hub for stalled if any ledger that it waited for was silent, even when the hub spoke for another node, which was full and healthy. That node's 2 MiB then held 7 after 100 s.
  Now a hub says by a credit of 2 that it is full itself, and only then can it stall. It passes on a stalled node's word as `TIGHT`, which stops no owner.
  `aHubStillStopsTheOwnersOfAFullNodeWhileAnotherNodesLedgerIsSilent` shows that, and the two tests before it that silence still holds up no other rule.
  A node that is full while its own ledger is silent still takes what its hubs accept, which is the open case above.

**U11.** The simulator's new mode `cramped` closes no node. With the refusal left in force, 33 of its first 60 seeds stick. The verdicts that `starved` gives only at the close are another matter:
its ledgers ignore refusals, and its rules may have no deadline. Those now [take turns](u11-instances-with-no-deadline-held-up-other-rules.md).

**Tests.** `BackpressureTest`, and `cramped` in `SimulatorTest`. `SmallHeapTest` now waits for room with an event that needs some.

**Cost.** A ledger that insists gets late verdicts for its whole node, where it used to get none, and its journal grows by the length of the deadline. An owner that one settler
has no room for sends subformulas to none, which costs bytes. The notice for that is new in `monitor-packets`.
