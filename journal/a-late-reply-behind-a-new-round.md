# A late reply that waited behind a new round

`HostileInputTest.hotKeysAndSilentLedgersDelayNoCanaryAndFillNoHeap` failed in a full run: under `SILENT_LEDGER`, a canary took 501 ms, and the promise is 500. The test draws a fresh seed each time.

## How often

Of 40 seeds, five failed, with 501 to 544 ms. The same five failed at `da26733a`, to the millisecond. So our first guess, that a recent change of the engine's timing was to blame, was wrong: one full run in eight had been failing here. The test's other attacks failed in none of 96 seeds, and their slowest canary took 452 ms.

## The cause

In the failing seeds the owner, the settler and their two hubs are in three or four sites. A relayed reply then takes 117 ms, and a round waits for 97, so every reply is late. That usually costs little: a late reply begins another round within 10 ms, which has nobody to ask, and so answers at once.

But if any obligation came in those 10 ms, the new round had a node to wait for, and the late reply waited with it, for up to 97 ms more. Under a silent ledger such obligations are common, since the owner parks, probes and stores its instances out of turn.

## The change

A round that a late reply has hurried now answers as soon as it has asked, and again when its own replies are in. Where it has nobody to wait for, nothing changes, and it sends no further packet.

That left two failures in 80 seeds, of 505 and 510 ms. We guessed that the settler counted as late, and were wrong. Its hub had not yet heard of the epoch that it asked about, so the round did not wait, and the reply never counted as late. It gathered for 45 ms, and then waited behind the next round. Now an unawaited reply that comes within 125 ms is passed on when that round asks. A slower one has come with its node's turn, and to pass those on would cost a packet in every round.

Only a quarter of the seeds put owner and settler under different hubs. Of 51 fresh ones of that kind none fails now, and the slowest canary takes 449 ms.

## Left as it is

- An owner whose room runs short parks 64 epochs sooner from then on, so it parks many instances in one step: 3,000 here, in 49 ms. That is now within the promise.
- A longer wait for relayed replies would make fewer of them late, but would delay every answer of a hub with a slow node. We did not try it.

## An older bug that the new timing showed

Seed 5 of `language_changing`, which `WholeLanguageTest` runs, then left two stored instances with no verdict for ever. Each awaited only a step, and was to be judged again when a keeper answered for that. But folding it, just after that judgement, dropped the step, and so nothing woke it. An instance whose folding drops a step is now judged again at once.
