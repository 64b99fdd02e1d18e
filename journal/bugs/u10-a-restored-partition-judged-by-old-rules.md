# U10: a partition that was put back with its memory judged by old rules

Found by the review of `79f4c43`. [The control log](../one-control-log.md) has since replaced the fix below, and the case is open again.

**How it showed.** A partition was copied, the rules were changed, and the copy was put back with the memory of its machines. Its hub's rules of `on epoch`, and the nodes
that were put back with it, were then judged by the old rules in epochs of the new. [The earlier fixes](u10-one-leader-two-histories.md) all waited for a sign of the restore, and these owners give none.

**Cause.** Such a partition cannot tell two histories apart by anything that it has: one in which the others are silent, and one in which they have since made a change. Its clock and its random numbers come back with it.
So it must hear from the others before it logs an epoch that a change could have claimed. Three things cannot all hold: that it is never wrong, that it goes on without them for good, and that a change can start at once.

**Fix.** The first is kept. A partition logs only up to its horizon, which every partition has promised that no further version will claim. Promises are in epochs, and not in time, so those in a copy stay true.
They are renewed once a second, four to five seconds ahead. That is the margin which a change under load had anyway.

| other way | why not |
| --- | --- |
| a promise of partition 0 alone, or of a majority | wrong if those are put back too. With the usual two partitions a majority is both |
| go on after a timeout | wrong if the restored machines are cut off for that long, as they may well be |
| no lead, so that an idle change starts at once | every epoch's record would wait for a round trip and two commits, and each failover would stop all partitions |
| a longer lead while no change is asked | a copy keeps the long promise, so it cannot be taken back, and every change would start that much later |
| learn the version from peers' messages | nothing for a rule that reads only the restored nodes |

Five more faults came to light.

- **A false alarm.** A restored partition 0 answered a comparison from its old versions, and the asker stopped for a difference of histories. A partition that is shown a version which it should have now compares before it answers.
  If the histories do differ, it is now partition 0 that stops and says so, and the asker waits.
- [W23](w23-a-newer-copys-version-did-not-spread.md): a newer copy's version did not reach the other partition.
- [W21](w21-a-fencing-token-was-given-twice.md): a fencing token was given twice.
- [H28](h28-an-attempt-that-never-ended.md): an attempt never ended.
- [W22](w22-a-stream-went-back.md): a stream went back.

The new timing made `RecoveryTest` fail by one verdict of just over 500 ms, long after its fault, though no record was held. Its half-busy hubs are at that edge anyway: before this fix, 5 of 13 seeds had such a verdict.
A hub now proposes a record at once unless it has proposed in the last 12 ms. That took about 6 ms from the worst delay, and left 1 of 9 seeds with such a verdict. It can double the entries of a partition whose records come in bursts.

An attempt to break the horizon found no wrong verdict, and four faults of waiting.

- [P20](p20-status-did-not-say-why-verdicts-waited.md): nothing said why verdicts waited.
- [H31](h31-two-histories-waited-in-silence.md): two histories waited in silence.
- [H32](h32-an-overtaken-proposal-blocked-later-changes.md): no change was taken again.
- [H33](h33-held-records-were-copied-for-each-new-one.md): held records were copied again for each that followed.

A later one found that [an idle partition never learned of a lost version](w24-an-idle-partition-never-learned-of-a-lost-version.md).

**What is not shown.** No real machine was put back with its memory. The simulator stands in with a hub that does not start cold, and with nodes that sleep from the copy to the restore.

**Tests.** In `RestoreTest`: `andTheRulesOfItsOwnHubGetTheLaterVersionToo` and the two after it, and `noOtherHubStopsIfAllNodesRestartThen`.
`HorizonTest`, and `RandomRestoresTest.soDoesEveryEpochIfPartitionsArePutBackWithTheirMemory`, also with three partitions.

**Cost.** With one partition, only the tokens. With several:

- **Availability.** If any partition has no leader, or is cut off, for over four seconds, no partition logs new epochs until it is back, nor the older verdicts that are in the same records. So one site that is cut off stops all. Ledgers are served meanwhile.
  While ledgers send faster than real time, that comes sooner: after 40 to 50 epochs of the default length.
- A change on an idle cluster starts up to five seconds' worth of epochs later, unless the ledgers have yet to begin.
- A record that goes past the horizon waits for a round trip between hubs and two commits. That is the case for the first epochs and after a leap, where the owner warns its hub ahead of the record.
- About four more bytes with each record, a packet a second from each hub to each other, and two more commits a second. After a failover, a participant's token takes three or four bytes and not one.
- `verdict-records` changed.
