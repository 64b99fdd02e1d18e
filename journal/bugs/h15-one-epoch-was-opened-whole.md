# H15 and U4: one saved epoch killed its node

Found by the review of `79f4c43`.

**How it showed.** An epoch of 480,000 events within all limits, with 24 obligations each, killed every replica. So did one of 300,000 events under 2,000 rules that were added after it was saved.

**Cause.** An owner checked its room before an epoch, and then opened all of it. Ingest counts instances under the rules that it knows. Just after a takeover those are the first rules, and it
checked no room at all (U4).

**Fix.** An owner opens an epoch's groups only while there is room, and the rest later. So neither obligations nor the room at the time of saving matter any more. A successor also
knows from its checkpoint that its states are full, before it has heard from the log.

At first an epoch was still declared whole, and one with too many instances for the heap stopped its node's verdicts. Now it is [declared in slices](../mechanisms/verdict-records.md#slices).
That serves for later rules and for the first rules after a takeover alike. Two other ways were passed over. To start a version after all that is saved would let one ledger's clock delay
every change, and to refuse batches until the log has answered would make ingest depend on the log.

**Tests.** `InstanceHeapTest`: `anEpochThatDoesNotFitIsOpenedInSlices`, `anEpochThatLaterRulesMakeTooLargeIsJudged` and `aSuccessorRefusesKeysBeforeItHasHeardFromTheLog`.
`SlicedEpochTest` adds a silent ledger, failovers, a close and a change of rules. `ExactlyOnceTest` sends slices through lost packets, new leases and snapshots.

**Cost.** The rest of a large epoch is judged only once the first slices are decided, and the node's later epochs wait for it. The epoch is read from the journal again for each slice.
A node's records and its pending set have one more number, which changed `verdict-records`.
On real processes with 2,300 MiB, 40,000 events under 2,000 later rules got their 80 million verdicts in about three minutes, on three busy cores. A step over so many rules takes seconds, so `status`
may show `?` for the node meanwhile.

**Instances with no deadline stopped the slices.** An event kept the places of all its rules while one of its instances was open, so one such instance for each event soon left no room for the next slice.
Now each slice drops the places of the instances that are decided, at both ends. The owner first takes the groups concerned out of memory, and a checkpoint names residuals by rule, so nothing refers to an old place.
An epoch whose open instances with no deadline would be too many by themselves has those [postponed](../mechanisms/verdict-records.md#postponed-instances). `SlicedEpochTest.norDoesOneForEachEvent` and
`norDoMoreOfThemThanAnEpochMayHaveOpen` fail without this.

A group that is partly decided when a slice comes asks its questions again. In an epoch with over 25 million instances with no deadline, at 3 GiB, those wait until its other instances are decided.
`verdict-records` and `checkpoint` changed.

**Checked again.** 300 random runs met a sliced epoch with restores of the log, takeovers with other heaps, abandoned rules, a silent ledger, and a lost local journal that was sent again or ended as a gap.
So did 750 seeds of the simulator, with slices of two or three instances. No verdict was wrong, missing or doubled.
