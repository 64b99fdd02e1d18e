# P7: a verdict that a restate decided missed the five epochs

**How it showed.** In the simulator, with no fault and no limit on the processor, a `broken` came after 564 ms: `--seed 8107256 --mode healthy`.
The rule counted the nodes of a group at which a state is on.

**Cause.** A restate turns off every key that was unknown, and wakes the instances that read that node's states. An asker read the gaps and restates of a
message before it took over the age of the message's answers. So those instances were woken as if for fresh news, and a verdict that had
already spent three epochs on its way waited 1.9 more for a record to ride in.

**Fix.** The age is set before the gaps are read.

**Test.** `SimulatorTest.whatARestateDecidesIsOnTime`.

**Cost.** Such a verdict may now take a packet of its own. No format changed.
