# P7: a verdict that a restate decided missed the five epochs

Found by the review of `79f4c43`.

**How it showed.** In the simulator, with no fault and no limit on the processor, a `broken` came after 564 ms: `--seed 8107256 --mode healthy`.
The rule counted the nodes of a group at which a state is on.

**Cause.** A restate turns off every key that was unknown, and wakes the instances that read that node's states. An asker read the gaps and restates of a
message before it took over the age of the message's answers. So those instances were woken as if for fresh news, and a verdict that had
already spent three epochs on its way waited 1.9 more for a record to ride in.

**Fix.** The age is set before the gaps are read.

**Test.** `SimulatorTest.whatARestateDecidesIsOnTime`.

**Cost.** Such a verdict may now take a packet of its own. No format changed.

## A change of rules just as idle ledgers begin

**How it showed.** With 40 ms between all machines, the first verdict took up to 644 ms and not 431, if the change came at about the first epoch's end.

**Cause.** A partition that has had no record for a second names a limit with no margin. If its ledgers ended an epoch before the owners had heard of the version, the owners gave up their leases and started again.
A margin on an idle cluster is no answer, since it would judge the first seconds of whatever is sent next by the old rules.

**Fix.** A partition that seems idle first asks its owners for their version, and waits up to 150 ms for them. One that has begun sends its first record with the answer, and the partition then takes the usual margin.
One that is idle starts no epoch until the version comes, for up to 500 ms, and is sent it without being asked again. Nothing depends on this but time: an owner that misses the question starts again as before.

**Test.** `ChangeAsLedgersBeginTest`, which moves the change from 300 ms before the first epoch's end to 300 ms after it.

**Cost.** A change on an idle cluster takes one or two round trips longer, or up to 300 ms if owners are away. No format changed.

## The same with several partitions

**How it showed.** With three partitions and 40 ms between all machines, the first verdict took 516 ms if the change came 40 or 50 ms before the first epoch's end.

**Cause.** The other partitions began their polls only when partition 0 had ended its own and logged its limit. Its owners waited through both.

**Fix.** Partition 0 tells the others to poll when it does, and that poll serves a prepare that comes within 300 ms. The steps of a change no longer wait 12 ms each to share a command.
The longest delay is now 452 ms, wherever the owner is, with the change moved in steps of 5 ms. At 50 ms between machines it is 532 ms, where it was 610;
there three partitions can take 527 ms even if the change comes later. These runs have no time for commits.

**Test.** `ChangeAsLedgersBeginTest.soIsItWithSeveralPartitions`.

**Cost.** One more small message to each partition, for a change on an idle cluster. Hubs did not take it before, so `monitor-packets` has a new version.
