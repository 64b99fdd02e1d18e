# P8: an old obligation waited behind a fresh one

**How it showed.** About one healthy run of the simulator in 3,500 had a verdict after 504 to 544 ms: seeds 8101255, 8203508, 50004527 and 50005016.
We first blamed a travelling subformula, but none of these runs has one.

**Cause.** A router's watermark covers the messages of all its askers in the order in which they came. So a node that owes an answer for one message holds back all later ones.
But the node is asked, and answers, by the deadlines of what it is asked. If that was fresh news, an older obligation behind it waited through both legs at their leisure.
It takes a rendezvous, or an obligation for other nodes, so that the old one is not sent to that node too. In seed 8101255 the fresh news was a state's key,
which had an obligation forwarded late. In seed 8203508 ledgers had sealed ahead, which made the fresh obligation due at once.

**Fix.** A router remembers the age of what each hold was made for. If a watermark is due, and is held back only for news that is not, it asks that node to answer at once.

**Test.** `SimulatorTest.anOldObligationDoesNotWaitBehindAFreshOne`, which is those four seeds.

**Cost.** Two packets, each time that this happens. No format changed.
