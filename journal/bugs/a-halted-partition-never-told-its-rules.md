# A halted partition never told its rules, so `accept-loss` did nothing

**Fixed.** A model met it in the simulator while it wrote a test of [the cut](k28-a-cut-from-another-partition.md), and another traced it.

**How it showed.** In virtual time, the rules had been changed. A partition was put back from a later copy, and halted. The control log was lost too. `accept-loss` then had no effect, and the partition stayed halted. In the one run of that on real processes, `accept-loss` worked, probably since a refusal came in time.

**Cause.** A control log is reopened only once every partition has told its versions of the rules, so that two histories are not mixed. A hub told them only after a refusal. The control log holds a refusal back for a second, and the hub of a halted partition leaves after just as long. Each next hub began with no refusal. A partition with only the first rules has nothing to tell, and so passed.

**Fix.** The hub of a halted partition tells its versions unasked (`ControlSession.lineageIfOfUse`). No format changes.

**Cost.** Some 11 bytes for each version, in the reports of a halted partition.

**Test.** `AcceptedLossTest.aHaltedPartitionGoesOnWithTheControlLogThoughItsCopyHasChangedRules`. Before the fix, the partition stayed halted in all eight variants that were tried.
