# P7: a verdict that a restate decided missed the five epochs

**How it showed.** In the simulator, with no fault and no limit on the processor, a `broken` came after 564 ms: `--seed 8107256 --mode healthy`.
The rule counted the nodes of a group at which a state is on.

**Cause.** A restate turns off every key that was unknown, and wakes the instances that read that node's states. An asker read the gaps and restates of a
message before it took over the age of the message's answers. So those instances were woken as if for fresh news, and a verdict that had
already spent three epochs on its way waited 1.9 more for a record to ride in.

**Fix.** The age is set before the gaps are read.

**Test.** `SimulatorTest.whatARestateDecidesIsOnTime`.

**Cost.** Such a verdict may now take a packet of its own. No format changed.

## Still open: a change of rules just as idle ledgers begin

Seed 2800 of `changing_healthy` now passes, but only because timings have moved. Its [cause](late-in-the-simulator.md) is another one, and is still there. A partition that has had no record
for a second names a limit with no margin. If its ledgers end an epoch before the owners have heard of the version, the owners give up their leases and start again.

Of 120 runs with a change within 300 ms of the first epoch, 41 had such a restart and none was late. With 40 ms between all machines, the first verdict takes up to 644 ms and not 431,
if the change comes within about 50 ms of the first epoch's end. With 25 ms it takes 437. A cluster whose ledgers are running has a margin, even if no rule is triggered.

We made no fix. A margin on an idle cluster would judge the first seconds of whatever is sent next by the old rules. To do without one, every owner would have to vote on a change.
`ChangeAsLedgersBeginTest` is expected to fail.
