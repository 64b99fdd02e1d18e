# Rounds and codes for the new core's frames

## The problem

The first codecs spelt out every row and sent each frame at once. On `orders` that was 76.7 bytes an event, against the old core's 12.0.

Figures are single runs of `simulate --cores Infinity --folder`, with 40 nodes, 4 hubs and 100,000 events a second, so they are not of full size. Every verdict was right in each.

## What was tried

| `orders` | bytes an event | packets a second | p99 of the delay, ms |
| --- | --- | --- | --- |
| at first | 76.7 | 26,700 | 150 |
| frames between nodes wait up to 110 ms | 68.4 | 12,600 | 362 |
| and each frame is coded against those before it | 29.8 | 11,200 | 361 |

Rounds save packets but few bytes, since the payload was most of them. The new codes went in together, and were not measured one by one: a key that repeats in a batch is a back-reference,
questions, window lengths and short texts come from dictionaries, batches are numbered for each peer, and flags and small numbers take bits.
The arithmetic coder of the verdict records was not tried, because coding bit by bit through it is one of the costs that the new core is meant to shed.

An obligation and its answer each wait once, which uses up the slack in the promised delay: the slowest verdict took 466 ms. So nothing waits on the way to or from a hub, or for a rule with several steps.

## What is left

| bytes an event | `orders` | `ads` | `parcels` | `grid` |
| --- | --- | --- | --- | --- |
| new core | 29.8 | 67.5 | 51.2 | 16.6 |
| old core | 12.0 | 16.0 | 11.2 | 5.8 |

On `orders`, keys take 11.0 bytes, traffic with hubs and the log 4.1, packet headers 3.7, shapes 2.9, the heads of answers 2.5, arguments 2.4 and matches 1.8. On `ads` and `parcels`, about 70% goes from nodes to hubs.

No codec can close that gap while a key takes 12 bytes. It needs short fingerprints that are verified afterwards, and thin flows merged at hubs, since packets between pairs of nodes grow with their square. [Rounds and thin flows](rounds-and-thin-flows.md) has the latter.
