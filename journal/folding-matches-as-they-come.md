# Folding matches as they come

## The problem

An instance kept every match of its windows, and each judgement read them all again. So one instance could fill a heap ([H89](bugs/h89-one-instances-matches-have-no-bound.md)) or stall its node ([H121](bugs/h121-one-judgement-stalled-other-rules.md)), and hundreds that summed one key's past were minutes late ([H120](bugs/h120-one-answer-for-a-busy-past.md)).
Marked tests showed each case. Reading the code gave three causes:

- Only stored sums had running totals.
- A residual never cut a `some` or an `every`, in the heap or in the store. It cut a window inside another only once the whole inner window was over.
- A settler read a key's past once for each obligation, and sent a match for each epoch.

## What was built

| what | where | what it bounds |
| --- | --- | --- |
| Running totals | `RunningTotals`, for slabs, jobs and stored rows | A count or an aggregate keeps nine rows for each node and each stretch of epochs in which no reader's window begins or ends. It needs no watermark, so it works while a node is silent |
| A residual of `some` and `every` | `Folding.restOf` | The window is cut at the first epoch with a body that is still open. A stored row also drops each later match that is settled, with its steps |
| The nearest deadline | `Deadline` | `always (p implies eventually[0,1d] q)` keeps one deadline, however many `p` wait |
| A horizon for steps | `Horizon`, `Job` | An instance in the heap with over 16,384 matches that call for steps takes them a span at a time, and keeps only its residual in between. Compact lookups are asked once, outside the horizon |
| The residual goes to the store | `Handover.noteResidual` | The store does not make the steps of the first 30 s again |
| Totals at the settler | `KeyTotals`, `Obligations.takesTotals` | A key's stored past is read once for all its obligations, and each gets nine rows |
| A total for each epoch | `EpochTotal` | A global aggregate keeps one match for each epoch, or two if its sum exceeds 64 bits |
| Pacing | `OwnerPacing`, `NodeMonitor.work` | A busy store gives way to the present for one step, rests after a very long judgement, and sends the log about 100 ms of failures at a time |
| Hot keys | `KeyedBatch.mayTest` | A key that is far beyond its allowance is declined before any test. A batch that cannot be declined becomes patient |

## Results

The tests run in virtual time. The real runs had four shared cores and heaps of 400 MiB, and each was made once.

| case | before | after |
| --- | --- | --- |
| one sum, one count beside a silent node, or 10,000 steps, in a heap of 1 MiB | over the heap | within it |
| 12,000 matches under nested windows, in a heap of 256 KiB | 1.9 MB | under 0.14 MB |
| a global sum of 80,000 amounts of 62 bits | 3.7 MB | under 1 MiB |
| 30,000 deadlines in one epoch, at 0.1 ms each in the log | another rule is late | it is on time |
| 500 refunds against 86,400 sales, on real processes | 16 verdicts in two minutes | all 500 in 6 s |
| one instance with 5,000 payments a second, on real processes | an unrelated rule fell over 300 epochs behind | at most 1 behind, sampled every 10 s |
| the slowest canary beside a hot key at home, on a tenth of a core, seeds 1 and 46 | 549 and 533 ms | 492 and 520 ms |
| the same at a group, seed 2 | 674 ms | 707 ms. Seeds 17 and 47 took over a second |

## What was tried, and wrong guesses

- **A subtotal inside the residual** was the first plan for sums. It would have changed a stored format, and a cut needs all nodes, so it does nothing for a silent one. It was not built.
- **Totals at the owner alone did not cure H120.** They bounded the heap, but the 500 refunds then had no verdict in two minutes: 43 million matches still had to be found, sent and added. In the simulator that took over 26 s of real time for a small part. With `KeyTotals` all took 2.5 s.
- The test of H120 was one epoch late for another reason: a declined obligation waited for company a second time.
- **A total must not be cut.** A residual that cut a count inside a total would lose or repeat matches, so `Facts.totalled` forbids it. Nor can a late event be taken out of one: such an instance asks again without totals.
- **A horizon first waited for all the steps of its span.** With every threshold set to 1 or 2, one simulated seed showed a verdict that waited for epochs that it did not need. It now moves on as soon as a fold halves its facts.
- **Counting 600 bytes for each step** let too few one-step instances into a small room. The first step is now left to the estimate for the instance.
- **Doubling the allowed failures** after each quick answer overshot, since the log stores them after it has answered. The limit now creeps up. That alone changed nothing: a row of deadlines names 4,096 instances, and all were judged in one step.
- **A rest as long as the judgement fed on itself.** On real processes, the instance with 5,000 payments a second was judged twice in a row for the same news, and then rested. So ever more steps were open, 22,000 after 30 s, and the unrelated rule was up to 20 epochs behind.
  It is now judged once in a step, and rests for at most 200 ms. About 500 steps then stay open. The two changes were measured only together.
- **For hot keys, declining early gained little by itself** (549 to 543 ms, and 674 to 578). Giving way at every new epoch gained 20 to 50 ms at home, and seed 2 then took 568 ms.
  But two of nine starved runs of seed 10006 then took over 180 s, where a test allows none. It may have been chance, since any change of timing draws other lost packets. Only a store that has work left now gives way, which passes and gains less.
  Making undeclinable batches patient took the longest step of one seed from 15,700 units of work to 6,800.

## How it was checked

Besides the tests, about 1,000 simulated seeds ran with the thresholds of totals, folds and horizons set to 1 or 2, so that nearly every instance with matches took those paths. None had a wrong verdict.
One waited for a silent node that it did not need, which a horizon allows.

## What is left

- **One judgement still cannot be interrupted.** In the heap a horizon bounds it, but for one huge epoch. A stored instance reads all its open steps each time, at 10 µs each in the simulator and about 25 on real processes. With their node silent for 17 s, 72,000 had piled up, and each epoch took 0.5 s.
  A horizon in the store would have to hold back the journals and ask again. Giving each span of matches a row of its own would be better, and changes the format.
- An instance with a horizon is late by its steps' window, and while a node that its span needs is silent. `HorizonTest` shows the second, as **many-steps**.
- The obligation of a step that is done stays in its settler's store until its window ends.
- A `distinct` keeps each different value. An aggregate whose window slides further than a quarter of its length keeps a row for each epoch and node.
- Only instances in the heap get totals from a settler, and only about one node. Each new batch reads the key's past again.

## A skipped judgement lost a wake-up

To save work, a stored instance with steps was judged only once in a step. But the deadline or the forerunner that had called for the second judgement was used up, so nothing woke the instance again. Seed 5 of `language_changing` then left two instances with no verdict. The skip was taken back.
