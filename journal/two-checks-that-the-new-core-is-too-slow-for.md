# Two checks that the new core is too slow for

Both pass on the default core. On the new one, both run out of time with nothing lost. Neither check was changed, and **both still fail there**.

## The reproduction of H5 about open instances

It sends holds with a deadline of an hour to a node with 256 MiB. It passes if nothing dies, and within 75 s the node has either refused for want of room or taken 156,000 holds.
The new core stores its instances instead of refusing them. No process died in either half.

| half | holds taken in 75 s | why no more |
| --- | --- | --- |
| a text of 4,000 characters | 123,000 | It takes 21 epochs a second to finish. The node took 21 at first, and about 16 once it also stored the texts |
| 400 rules | 72,300 | It started no epochs for over 70 s, with 4.8 million instances open. We take that to be the time to store them. Its ledger got 429, which named the lag and not the lack of room |

To pass, the store must become faster, or the node must refuse events that it has room for.

`StoreLimitsTest.instancesThatComeFasterThanTheyAgeDelayNoOtherRule` has the second half at a 32nd of its size, and was expected to fail. There the time to store them is not the main cause.
The node stops at 150,000 instances, since those that wait fill their room, and then idles until they are old enough for the store. With an age of 3 epochs in place of 100, the test passes.

**Since then** a node stores at an age of 3 epochs, and commits at once, while it is short of room. That holds as soon as one lasting instance has to wait, or a peer hands a lasting batch back, or the log is short.
That test passes. The first try lowered only the age, and failed by one verdict, since each commit still waited for its second. The reproduction at full size was not run again.
Storing 6,000 steps at once then took 5.1 MB beside a room of 1 MiB, so their early questions are now bounded by that room.

## The loaded seed 782291690220

`./obligo simulate --seed 782291690220 --mode loaded --core new` ends with two thirds of its verdicts missing.

The seed draws `CatchUpLimits.TINY`, which exists to make rare paths common: an owner opens three instances at a time, and has a backlog of 30. With 20% of the packets lost, the cluster logs a steady 700 verdicts a second.
The simulator waits for 300 s. In a copy of the run that waited longer, all 736,944 verdicts came within 1,339 s, and the audit found nothing.

We propose that loaded runs do not draw the tiny limits, or wait for as long as verdicts keep coming. Somebody else should judge that.
