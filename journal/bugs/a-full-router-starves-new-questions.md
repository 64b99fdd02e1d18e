# A router with no room answers nothing while the ledgers pause

Found by [the crossed simulator](../crossing-rules-and-paths.md), which a model ran. It may be what [an attack on backlogs](../attacks-on-stored-instances-and-backlogs.md) saw in small heaps (K80). **Still open.**

**How it shows.** In seed 7002544, once the ledgers had sent their last epochs, 80 instances stayed open for 1,500 s, until the ledgers closed. Three of them were decidable. Seeds 81005322 and 81010844 show the same. Each has lanes, so that a router has as little as 25 kB for open batches.

**Cause.** We first took it for the owners' turns, since their monitors call the rules costly. But all three seeds pass if `Router.accept` never hands a batch back.
A router's room is held by batches that wait for later epochs. A new batch is handed back with nothing answered, again and again. A settler that is full answers as far as it has come, so it has no such stall.

**What would mend it.** A full router must answer a batch's past before it hands that back. To take turns with the open batches would repeat their work, and so make an overload dearer. Neither was built.

**Test.** `CrossedTest.questionsThatARouterHadNoRoomForAreAnsweredWhileTheLedgersPause` is expected to fail, with the mark `full router`.
