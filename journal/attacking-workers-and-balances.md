# Attacking workers and balances

A model that did not write them checked [a busy node's parallel steps](a-node-on-several-cores.md) and [the ready-made path for sums](a-leaner-monitor.md), at `dc7faed5`. It had a quarter of an hour, and found no wrong verdict.

## On real processes

Each is one run of `./obligo bench --nodes 6 --rules 1000 --journal local --warmup 40 --give-up 90`, on four shared cores, with heaps of at most 3 GB. A killed process was started again after a second.

| run | killed with SIGKILL | verdicts | mistaken | missing | extra | repeated | worst delay |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `one-settler`, `--rate 600000 --seconds 12` | an owner at about 9 s, and the settler at 65 s | 25,193,593 | 0 | 0 | 0 | 0 | 102 s |
| `meridian-money`, `--rate 20000 --seconds 30` | an owner at about 13 s | 1,961,584 | 0 | 0 | 0 | 0 | 29 s |

The settler's workers had run for 0.6 s of processor time when it was killed, and over a third of the verdicts were still to come. The owners had used no worker before their deaths, and did use some to catch up.

The earlier overloaded run, with 18.9 million counted as wrong, was not repeated at its size. The driver does count every verdict that has not come as wrong, so its author's reading is likely, but is not shown.

**A wrong figure.** The overloaded run reported 47.1 "cores steady" on four cores. So that figure cannot be trusted when a run is far behind. A likely cause has [since been fixed](bugs/messages-that-named-no-cause.md).

## Balances and kept forecasts

A throwaway test judged 33,815 random instances twice: after each answer, with balances and kept forecasts; and once at the end, by the evaluator alone. They agreed on which were met (15,349) and which were not.
The cases had decimals, the ends of 64 bits, two windows of one atom, gaps, windows before epoch 0, answers that were voided and told again, and counts joined by `and` or `or`.

These were only read:

- **Late events and possible repeats.** Both shortcuts pass `handOnIfDoubted` before they meet, and `Effects.release` asks again after a worker.
- **Absent fields.** An optional field makes no balance. An absent key or address leaves no batch, and so goes to the evaluator.
- **Groups, closes and a lost hub.** Both wait for the furthest node behind. `voided` forgets the forecast with the matches.
- **A match below a count's total** does not forget a forecast. That is sound only because `Request.lookup` allows `Tabling.TOTAL` just for a slot that is counted once.
- **`RangeDecoder`** never shifts by more than 32 bits, and reads the last one to three bytes with zeros after them. No damaged message was tried.
