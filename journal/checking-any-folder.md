# Checking and timing every verdict of any workload

## The problem

`bench` could check only Meridian, whose generator knows each verdict as it makes the events. For a folder, the simulator held the whole trace as objects and gave a few thousand
verdicts to an oracle that reads whole windows. That could not see a missing verdict. It also called right verdicts wrong: a batch with `through` seals epochs that have not ended, so
a verdict can come before its decidable epoch does, and the check took that for a guess.

On many machines there is a second difficulty. A full-size minute is up to 31 GB, so each machine has only its own nodes' events. But a delay runs from the instance's decidable
epoch, which depends on other nodes' events.

## Options

| option | outcome |
| --- | --- |
| let the monitor say when each instance was decidable | rejected: the thing that is measured would set its own starting line |
| work out the right verdicts first, and send each machine its own | not built: hundreds of millions of instances would have to be stored and shipped |
| send all verdicts back | not built, for the same reason |
| sum a checksum at each subscriber, note when a sample arrived, and judge afterwards where the whole trace is | chosen |

The sample is every `broken`, and each `met` whose hash is a multiple of 128. The simulator uses the same record and the same check.

The oracle for this shares its table of meanings with the slow one, and replaces only how events are found: tables of longs, with an index on the most selective field that an atom tests
for equality. A test holds it against the slow one on random rules. On six irregular workloads its checksums equalled those of an evaluator that was written separately. On full-size `grid`,
with 16 million events and 10.8 million instances, loading the trace and judging every instance took 18 s on a busy machine of 32 cores.

A checksum cannot say which verdict is wrong. So one is kept for each rule, and a failure names the rules and their counts.

## What failed

A driver does not know how many verdicts to expect. At first it asked for the cluster's status, which calls on every process: 3 s with 30 processes, and the cost grows with drivers times processes.
It now asks only the processes of its own nodes.

## What is still slow

A simulated second of full-size `grid` took 12 s on that machine, and the run fits in a heap of 12 GB. Parsing and the oracle are about a tenth of the processor time. The rest is mostly the monitors, which use only some seven cores,
since each virtual millisecond waits for its longest turn. The registers run on one thread, and take an eighth of the time.
