# A router with no room answered nothing while the ledgers paused

Found by [the crossed simulator](../crossing-rules-and-paths.md), which a model ran. It may be what [an attack on backlogs](../attacks-on-stored-instances-and-backlogs.md) saw in small heaps (K80).

**How it showed.** In seed 7002544, once the ledgers had sent their last epochs, 80 instances stayed open for 1,500 s, until the ledgers closed. Three of them were decidable. Seeds 81005322, 81010844 and 5380286 showed the same. With lanes, a router there has as little as 25 kB for open batches.

**Cause.** We first took it for the owners' turns, since their monitors call the rules costly. But all the seeds pass if `Router.accept` never hands a batch back.
A router's room was held by batches that wait for later epochs. A new batch was handed back with nothing answered, every 300 ms. A settler that is full answers as far as it has come, so it has no such stall.

**Fix.** `Admission` keeps an eighth of the room, and at most 2 MB, for guests. A router that stays full routes those as usual, and hands them back when the next ones come. A stay lasts 0.4 s, every second one twice that, and so on, so a slow member gets its time in the end. While other batches keep ending, stays are 32 times as long.

A router's answers run ahead of their coverage, so the rest of a batch cannot be asked for. Its owner keeps what it was told until the next asking has an answer, and then forgets it, as after the loss of a hub. An owner waits up to 2.4 s after a refusal, and up to 4.8 s after a stay.

To take turns with all open batches was weighed. It would make an overload dearer, and a batch that needs minutes might never end.

**Cost.** `monitor-frames` is at version 11, since an earlier owner would count a guest's matches twice. A batch that was refused may be asked again up to 2.4 s after there is room.

**Tests.** `FullRouterTest`, `HandedBackTest`, and `CrossedTest.questionsThatARouterHadNoRoomForAreAnsweredWhileTheLedgersPause`.
