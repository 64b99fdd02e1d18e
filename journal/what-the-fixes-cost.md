# What the fixes since 79f4c43 cost

Each bug's own entry says what its fix cost in availability and format. This one is about speed with no fault.

`79f4c43` and `97b008b` ran in turn, three times each, on one otherwise idle machine of 32 cores. Each cell is the median, with the range.
Meridian was `./obligo bench --nodes 12 --rate 100000 --rules 1000 --seconds 20`. `orders` had 12 nodes, 30,000 events a second, 500 rules and 240 epochs, with seed 4417.

| | | `79f4c43` | `97b008b` |
| --- | --- | --- | --- |
| Meridian | cores | 3.08 (2.58 to 3.19) | 2.89 (2.74 to 2.99) |
| | bytes an event | 2.15 (2.14 to 2.16) | 2.15 (2.14 to 2.16) |
| | delay p99.9, ms | 324 (321 to 325) | 323 (323 to 324) |
| `orders` | cores | 4.04 (4.02 to 4.40) | 4.34 (4.07 to 4.48) |
| | bytes an event | 6.11 (6.10 to 6.11) | 6.14 (6.07 to 6.15) |
| | delay p99.9, ms | 352 (351 to 357) | 355 (353 to 358) |

No verdict was wrong, and none of the steady ones was late. `orders` may take 7% more processor time, but the ranges overlap. These loads are light, so they say nothing about a node whose thread is nearly full.
