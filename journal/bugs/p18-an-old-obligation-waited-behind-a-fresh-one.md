# P18: an old obligation waited behind a fresh one

Found in the simulator.

**How it showed.** About one healthy run of the simulator in 3,500 had a verdict after 504 to 544 ms: seeds 8101255, 8203508, 50004527 and 50005016.
We first blamed a travelling subformula, but none of these runs has one.

**Cause.** A router's watermark covers the messages of all its askers in the order in which they came. So a node that owes an answer for one message holds back all later ones.
But the node is asked, and answers, by the deadlines of what it is asked. If that was fresh news, an older obligation behind it waited through both legs at their leisure.
It takes a rendezvous, or an obligation for other nodes, so that the old one is not sent to that node too. In seed 8101255 the fresh news was a state's key,
which had an obligation forwarded late. In seed 8203508 ledgers had sealed ahead, which made the fresh obligation due at once.

In seed 60000985, at 644 ms, the node owed an answer for an obligation that had been cancelled before it was sent. So it said nothing until its next epoch, and its ledger had sealed six ahead.

**Fix.** A router remembers the age of what each hold was made for, and forgets it if a forward is cancelled unsent. If a watermark is due, and no answer that would free it is, it asks that node to answer at once.
We tried asking whenever a watermark is held back, but a hub that is behind then gave its owners 16% more work than usual, and not 7%.

**Test.** `SimulatorTest.anOldObligationDoesNotWaitBehindAFreshOne` and `norBehindOneThatWasCancelled`, which are those seeds.

**Cost.** Up to two packets, each time that this happens: 0.2% more on Meridian at 40 nodes. No format changed.
