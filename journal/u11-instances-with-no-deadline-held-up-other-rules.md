# U11: instances with no deadline held up their node's other rules

**How it showed.** A rule with no deadline filled a node's room for instances. Its ledger insisted and was let in, and those events were saved and never judged, by any rule.

**Cause.** An owner starts no epoch while its room is full, and counts on later epochs to free it. None need ever end such instances.

**Fix.** Once the room has been full for 2 s, the groups whose open instances all have no deadline leave memory, oldest first. `EndlessGroups` brings them back in turns, in up to half of the room, and each turn asks
again about all that has happened. A turn lasts 10 s, since no watermark is due that would say when a group has been answered.
It is prolonged if the group had to ask again, or a settler is still reading its journal for it. With turns of 2 s, seed 512 of `starved` never got one verdict.
News that keeps coming prolongs it too, for up to two minutes, and none begins that would not fit beside the other groups. Without those two, seed 946 had the same groups evict each other for ever. Ingest counts the node as full until none waits.

The same happened if their obligations filled a peer first, whose word then stopped the owner for good. `RoomAtPeers` now lowers the room in which they take turns for as long as a peer stays full.
`BackpressureTest.norDoTheyIfItIsAPeerThatTheyFill` shows that.
A peer that another rule had filled lowered that room too, and it grew back so slowly that the owner's ledger was refused for 44 s more, with its own heap nearly empty. It now doubles every 2 s once all peers have had room for 10 s,
which makes that 14 s: `turnsEndSoonAfterAPeerThatAnotherRuleFilledHasRoomAgain`.

**Tests.** `BackpressureTest.instancesThatNeverEndDoNotHoldUpTheirNodesOtherRules`, and the cases after it.

**Cost.** An instance that is out of memory gets its verdict in its next turn: within 200 s if they are five times the room and little happens that they read. Before, the oldest were on time and the rest had none.
Each turn has settlers read their journals from the instance's epoch, so those are not trimmed meanwhile. No format changed.

**What is left.** An open instance takes about ten bytes in the pending set, at its owner and in the log, and only its verdict frees those. A ledger that insists for long enough still fills that room.
To refuse it for good is no answer, since the events that would end the instances may be in the same batches. `norDoTheyHoweverLongTheirLedgerInsists` shows it, and is expected to fail.

So is `instancesThatReadABusyAtomGetTheirTurnsInTime`. A turn fetches all the matches since its instance began, so if an atom matches often, ever fewer groups fit. And its news prolongs each turn to two minutes.
With a heap of 1 MiB and five matches a second, 74 of 100 decidable instances had their verdict after 200 s. In a like run one still had none after 2,000 s. With turns of at most 20 s it was 98 after 200 s, but turns that were too short
are what left seed 946 without verdicts. A cure must keep a group's progress from one turn to the next.
