# Instances that had no room wait while the ledgers pause

K80. Found by a model that [attacked backlogs](../attacks-on-stored-instances-and-backlogs.md), and again by [the crossed simulator](../crossing-rules-and-paths.md). **Still open.**

**How it shows.** Seed 7002544 has rules with steps on a hot key, and rooms of 200 kB for instances and 30 kB for obligations. Once its ledgers had sent their last epochs, 80 instances stayed open for 1,500 s, until the ledgers closed. Three of them were decidable.
Their monitors call their rules costly, and some of their batches have had no answer at all. The run finishes without its loss of packets, or without its four-bit fingerprints.

**Cause.** Not traced. We infer that instances which need later epochs hold the room or the turn that the others wait for. No fix was tried, since a window of open epochs is to replace the turns.

**Test.** `CrossedTest.instancesThatHadNoRoomGetTheirVerdictsWhileTheLedgersPause` is expected to fail, with the mark `no room`.
