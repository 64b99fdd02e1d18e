# Three hostile seeds, and a late commit

Three seeds of `simulate --mode hostile` failed at `127eb18c`, and a test of the Kafka sink had failed once. None gave a wrong verdict, or lost one.

## Rules of every epoch beside a silent ledger

Seeds 10,000,000,207 and 10,000,000,222 made a canary late. We first suspected parallel steps, since those begin at seed 10,000,000,000. That was wrong: the attack failed on all twelve other seeds that we tried, eight of them low. No test ran it.

A hundred rules of `on epoch` read a node that answers, and one that is silent. At each answer the hub judged all their open instances again, so a step grew with the silence. After 5 to 12 s it held up the canary's records, which pass through the same thread.

| option | why or why not |
| --- | --- |
| shrink a step's budget with the processor's | not tried. It changes only the simulator, and the hub stays fully busy with old instances |
| rest after a long step | not tried. Other rules of `on epoch` would be late instead |
| judge only the instances whose windows reach an epoch with news | chosen. News is a match, a gap or a watermark that has moved |

Six seeds that had failed then held. For the search below, a throwaway check also judged everything at every step, and threw if an instance that was passed over had a verdict. It never did.

A rule gains nothing if it has no deadline (`SilenceAtAHubTest`, marked **K135**), and little if it reads a state or whole events, which are still read from their start. A new step has all its instances judged again. We measured counted work, and no real process.

## A rule that was named for nothing

With seed 10,000,000,218 `status` called the canary costly. Its five instances had their verdicts from the heap, but their copies were still in the store, behind the costly rule's backlog. Such rows are no longer counted.
A rule whose instances really wait behind another's backlog in the store is still named with it.

## A seed that still fails

Seed 10,000,000,216, a hot key at home, has 976 instances open 5 s after the rule's removal, where 100 are allowed. They are not stuck. The removal takes effect only after the epochs that were granted, here at epoch 60, just when the check looks.
Until then each epoch opens 400 more, and the monitor, which is full, ends them two or three epochs later. With that one check taken out, all had ended by epoch 64, and all else held. It belongs to [the open bug of hot keys](bugs/a-costly-rule-can-delay-others-on-the-new-core.md), and the check is unchanged.

## Fresh seeds

1,500 runs of 19 modes held, with 822,051 verdicts. About half had seeds above 10,000,000,000. All but 48 had the throwaway check.
In a further batch of `sites`, seeds 10,007,300,001, 10,007,300,003 and 10,007,300,007 passed the limit of 300 s by the clock, at the lowest priority on starved cores, and the last did so twice. With a core each they held, in 11 to 17 s.
There was no time for `lanes`, `groups`, `skewed`, `declaring`, `changing_healthy`, the three of `rendezvous`, `starved`, `cramped` and `loaded`, nor for all the attacks of `hostile` after the fixes.

## The sink's `InvalidTxnStateException`

`SinkHistoryTest.aSinkThatBeginsAgainLeavesNothingOutForAnEarlierRestore` threw it once in five full runs, and the report was lost. **We did not reproduce that failure.**

| guess | trial, with Kafka 4.4.0 | that exception |
| --- | --- | --- |
| a race between transactions, or the empty one that only this test commits | the test's steps 488 times, six at once on two busy cores | never |
| a broker that is fenced, and loads its transactions again | 216 times, with the broker stopped for 2 to 4 s every few seconds | never. Only making topics failed |
| the same | 27,060 transactions of 24 bare producers | never |
| a stall beyond a transaction's 60 s | one stop of 72 s under 16 producers | never. One got `InvalidProducerEpochException` |
| the same, between the last message and the commit | forced, with a timeout of 1 s | at the first try |

The last is [KAFKA-20785](https://github.com/apache/kafka/pull/23204), and the only way that we found. The test allows its producer to wait for 100 s, so it could meet that, but only in a stall of a minute. That is an inference.

The test drives a bare producer, which nothing replaces. The sink itself begins again from its cursor after any exception of Kafka's. `SinkTimeoutTest` now holds a real connector's commit until the broker has aborted it, and finds each verdict once.
It fails if `VerdictWriter` lets that exception through. The older test is unchanged.

## Four fixes of `2c8a2ed5`

| fix | finding |
| --- | --- |
| pauses add up | right, by reading. It assumes that no properties file raises `default.api.timeout.ms` |
| a changed source notes no history that it does not know | right, but it had no term meanwhile. So it told writers that it had "just lost the lead", and `areOutdated` let its settings refuse records. It now waits as one does whose journal has later settings. The new test fails without the first fix |
| a stopping replica takes no lead back | right. The new test fails without it |
| a test's window of an hour | stricter than before: a minute's retries could have outlasted a look-ahead that was taken for a look-back |
