# Bytes of the new core

## The problem

The new core may become the default only at 1.1 times the old core's bytes an event, or less. Meridian and the random workloads had not been measured on it at all.

All figures are single runs of `simulate --cores Infinity`, in which every verdict was right. They are of the seconds after the warm-up. The generated workloads have 40 nodes, 100,000 events a second, 2,000 rules and 6 s, with seed 1;
`random` has seed 7101, and `random-addressed` 7102. Meridian has 40 nodes, 200,000 events a second and 2,000 rules, or at **full size** 400, 2,000,000 and 5,000, with 2 s after its warm-up.

## Where the bytes go

A throw-away patch added up the range coder's bits by their odds and their kind of link, after the warm-up. Shares of the sessions' frames, after the changes below:

| | Meridian, full size | `orders` | `ads` | `parcels` |
| --- | --- | --- | --- | --- |
| prefixes | 48% | 22% | 17% | 7% |
| whole keys, fingerprints and spellings | 20% | 24% | 40% | 29% |
| serial keys | 0 | 2% | 0 | 23% |
| shapes and windows | 7% | 22% | 16% | 15% |
| arguments and reports | 6% | 14% | 8% | 8% |
| matches | 12% | 9% | 11% | 11% |

Packets are the other gap. At full size nodes send hubs 25,300 messages a second on Meridian, and 19,900 in the old core, which is a quarter of the difference in bytes.

## Each change by itself

Bytes an event, after each change in turn. An empty cell was not run.

| change | Meridian | `orders` | `ads` | `parcels` | `random` |
| --- | --- | --- | --- | --- | --- |
| at first | 3.68 | 15.72 | 24.03 | 14.65 | 18.00 |
| a batch's rows go sorted, and a prefix is a step from the last | 3.51 | 15.33 | | 14.21 | 17.46 |
| a new text's characters are predicted | | 15.22 | 22.79, with the row above | | 17.11 |
| a feed's keys go series by series | 3.51 | 15.22 | | 13.97, with the row above | |
| a match names its node within its place | | | 22.66, with the row above | | 16.94, with the row above |
| matches, marks and silences have more contexts | 3.51 | | 22.62 | | |
| a settler answers batches in the order asked | 3.49 | 15.17, with the two above | 22.62 | 13.91, with the two above | 16.89, with the row above |

Sorting took a prefix from 35.7 to 30.2 bits on Meridian, and from 28.5 to 25.2 on `orders`, whose batches are small.
It mixes the epochs of a hub's merged batch, whose windows then cost about a bit more. What sorting costs in time was not measured.

## Where it stands

| bytes an event | old core | new, at first | new, now | times the old | passes |
| --- | --- | --- | --- | --- | --- |
| Meridian, full size | 3.93 | | 4.41 | 1.12 | no |
| Meridian | 3.01 | 3.68 | 3.49 | 1.16 | no |
| `orders` | 12.63 | 15.72 | 15.17 | 1.20 | no |
| `ads` | 16.55 | 24.03 | 22.62 | 1.37 | no |
| `parcels` | 11.37 | 14.65 | 13.91 | 1.22 | no |
| `grid` | 5.63 | 6.14 | 5.92 | 1.05 | at this size |
| `random` | 15.17 | 18.00 | 16.89 | 1.11 | no |
| `random-addressed` | 9.63 | 11.53 | 11.26 | 1.17 | no |

The old core is that of the same commit, and not `647c8a0b`, which had 3.96 on Meridian at full size. No other workload was run at full size, and only these two random seeds were run.

Hot keys were not measured again. They cost [more than in the old core](short-keys-in-the-new-core.md#hot-keys), and none of these changes is aimed at them.

## What failed

- **To feed the fields that obligations read.** A hub fed each field that an eighth of the forwarded obligations had read, and then answered those itself. We expected 4 bytes an event less on `ads`.
  Hubs sent 2.3 less, and nodes 2.3 more: each event then needs its position, at 9 bits, and two or three fields. `parcels` went from 14.2 to 17.1, and `random` from 17.1 to 18.5.
  The share of obligations is the wrong test, since events may far outnumber them. The commit "Feed the fields that many forwarded obligations read" has the code, which the next takes back.
- **More contexts for matches** gained under 0.3%. Which row of a batch is matched in an epoch is nearly all entropy.
- **Shorter prefixes were not tried.** False matches are rarer than their bound, about one a second on Meridian at full size, so two bits could go. But each costs a round trip, and has every batch of its message asked again: up to 43 there.

A text of over 32 characters was also spelt once for each match that reported it: 10 MB for two texts of 10 kB and a thousand matches. A message now spells each once, and its reader shares it.

## Delay

The slowest verdict of `random` went from 452 to 504 ms with the feeds' order or the nodes' numbers. It is one instance, and that run has false matches at about the time that it was due; we did not prove that they are the cause.
Meridian with 40 nodes has 22 verdicts at 501 ms, before and after these changes; the slowest is of the last epochs. At full size its slowest takes 470 ms, and 426 in the old core.

## What to do next

Later work is in [a hub's tables](tables-and-time-at-hubs.md) and [when nodes write](when-nodes-write.md).

The gains are estimates from the tally.

| step | bytes an event |
| --- | --- |
| one row for each event, key and place, with a bundle of questions. `orders` has two rows for each key, and a rare shape takes 12 bits | up to 1 on `orders` and `ads`; 0.05 on Meridian |
| hubs join fingerprints, and fetch a digest only for what fits | 1.5 to 2.5 on `ads` and `parcels`; 0.7 on `random` |
| a thin flow's key crosses its hub as a prefix, and the owner checks the witness | 1.4 on `orders`; 0.25 on Meridian, which would pass |
| a node's reply to a hub and its turn share a packet | up to 0.13 on Meridian, and 0.4 elsewhere |
| a hub names a key that the member has fed by its place in the feed | 1.3 on `ads` |
| fields are fed only where the rows fetched outweigh the events fed, and without positions | up to 0.8 on `ads` |
