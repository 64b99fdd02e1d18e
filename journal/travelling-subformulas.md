# When a subformula should travel

## The problem

An owner can ask for a rule's atoms, or send a part of the rule to be progressed where its events are. The first policy sent a part whenever its
join had brought more than eight matches an instance. Nobody had measured that. On `grid` it cost 2% more bytes than never sending one, and chains could not travel at all.

## Atoms against subformulas

`tools/compare-subformulas` made this table, in the simulator: 6 clients ask 3 servers 3,000 times a second, with a window of 20 epochs and uuids for keys unless it says otherwise.
Each pair is **atoms / subformulas**. Bytes, CPU and subformulas are for each trigger. Every verdict was right. CPU is from runs of 10 s on a crowded machine, so trust only large differences.

| rule | matches | bytes | messages a second | CPU, µs | delay p99, ms | the owner's choice: bytes | subformulas |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first match | 1 | 9.1 / 22.1 | 427 / 413 | 18 / 22 | 358 / 373 | 9.1 | 0.00 |
| count | 1 | 8.7 / 20.9 | 427 / 379 | 13 / 20 | 318 / 363 | 8.6 | 0.00 |
| count | 16 | 12.5 / 20.9 | 368 / 366 | 37 / 42 | 273 / 363 | 12.5 | 0.00 |
| count, serial key | 1 | 8.8 / 7.2 | 444 / 385 | 15 / 22 | 273 / 358 | 8.8 | 0.00 |
| count, serial key | 16 | 12.5 / 7.1 | 395 / 372 | 43 / 59 | 273 / 363 | 8.2 | 0.94 |
| count at a group | 1 | 30.5 / 43.0 | 1191 / 1201 | 30 / 32 | 318 / 337 | 30.5 | 0.00 |
| count at a group | 16 | 72.3 / 71.0 | 1096 / 1142 | 61 / 94 | 348 / 337 | 72.3 | 0.00 |
| test | 1 | 10.1 / 20.9 | 427 / 379 | 20 / 31 | 308 / 363 | 10.1 | 0.00 |
| test | 8 | 22.2 / 21.1 | 400 / 382 | 34 / 29 | 295 / 368 | 22.2 | 0.00 |
| test | 16 | 34.8 / 21.3 | 368 / 366 | 44 / 51 | 273 / 368 | 22.9 | 0.94 |
| four tests | 1 | 10.1 / 24.6 | 427 / 379 | 24 / 38 | 308 / 363 | 10.1 | 0.00 |
| four tests | 16 | 34.8 / 25.0 | 368 / 361 | 36 / 57 | 273 / 368 | 27.4 | 3.75 |
| state of few keys | 0 | 5.8 / 5.5 | 417 / 375 | 15 / 17 | 373 / 398 | 5.5 | 0.99 |
| nested | 1 | 9.8 / 20.6 | 439 / 376 | 23 / 39 | 273 / 373 | 9.8 | 0.00 |
| nested | 16 | 21.1 / 20.7 | 370 / 338 | 41 / 56 | 300 / 373 | 21.1 | 0.00 |
| chain | 1 | 31.1 / 58.2 | 437 / 1582 | 37 / 61 | 298 / 147 | 31.1 | 0.00 |
| chain | 16 | 46.8 / 61.3 | 346 / 634 | 75 / 87 | 273 / 237 | 46.8 | 0.00 |

- An atom goes as a fingerprint of a few bytes, and a subformula takes the trigger's values whole. So a uuid costs it about 12 bytes more.
- A bare match costs a quarter of a byte, and one with a tested field 1.6. So subformulas win from about 8 tested matches, from about 16 if the rule is nested, and sooner if the key is short or repeats.
- Subformulas take about a third more CPU, and 60 to 100 ms more at the 99th percentile where silence decides the rule.
- At a group they save nothing, because the hub must still ask the members. A chain loses too: its truth has no time left to wait for a shared packet.

The owner's choice is the cheaper form or within 10% of it, except with serial keys. There it keeps atoms at one match, for 22% more bytes, and pays 15% at 16 matches for the keys that it samples.

## On the workloads

These ran with 100 nodes, 500,000 events a second and 5,000 rules, seed 1. Counts are of the 4 s after warm-up. The rules of one event share their atoms, so subformulas win on few joins:
mostly states with a handful of keys, such as "is this aisle in service".

| workload | as atoms | as subformulas | bytes an event | with no subformulas |
| --- | --- | --- | --- | --- |
| `orders` | 1,770,537 | 22,700 | 11.47 | 11.50 |
| `grid` | 820,269 | 3,569 | 4.83 | 4.82 |
| `ads` | 1,920,194 | 0 | 14.94 | 14.76 |
| `parcels` | 1,457,769 | 18,533 | 10.60 | 10.60 |
| `random` | 2,061,901 | 3,427 | 14.51 | not run |
| `random-addressed` | 2,483,808 | 1,928 | 7.32 | not run |

`ads` first sent 11,303, all high counts at groups that travelled before their joins were measured, and cost 15.19. That guess is now made only for single nodes.
Only `ads` was run again afterwards, and we do not know why it is still 1% dearer.

Sending every part that can travel doubles the bytes of `orders`, `grid` and `ads`. At full size with seed 77, `grid` sent 15,097 subformulas beside 3.1 million atoms, and `random-addressed` none.

## Chains

`eventually (a at x and eventually b at y)` is broken if y has no `b` at all, whatever x saw. Sent to x, that verdict would wait for x. We tried letting every chain travel, and the simulator's
`SILENCE_DELAYS_NOTHING_ELSE` failed on many seeds. So a chain travels only to a node without which it can be neither met nor broken, as when the rule goes on with `or refused at x`.
If that node stops after its own step, the verdict waits until it is back, where atoms would have let y finish the instance.

## What went wrong

- The first policy judged each rule alone, so it sent a part although another rule of the same event still asked for its atoms. It also sampled single instances, which hides that a hot key's instances share one obligation.
- The new policy at first made `orders` 4% dearer, all in packets. We blamed the truths of groups and chains, which leave at once, but none had travelled. A subformula that was decided on arrival took the
  urgency that its node had set for catching up, so its truth and then its record left early.
- A hub took the watermarks of its own router for fresh news, and let a group's truth wait through a second leg. One verdict took 563 ms in the simulator's healthy seed 405.
