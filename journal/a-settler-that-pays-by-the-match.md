# A settler that pays by the match

## The problem

The settler took about a quarter of the monitors' time on `orders`. It sorted and merged every event, looked up and watched each row by itself, answered each open batch in each epoch, and read every waiting row of a state again in each epoch.
At full size one node of `parcels` took 11.7 cores. We take that to be scans: the simulator's index of 64 MiB held under two seconds of a busy node, and scans showed even with 40 nodes. We did not profile that run.

## Decisions

**Segments.** Events are appended, and chained by their digests' first bits, newest first. A search ends where it leaves its window, and nothing is sorted or merged. One ring, as in the prototype, could not take a scan's epochs in front.

**One lookup and one watch for each bundle.** A key is filed alike in all indexes. Hits are sorted by watch, so each batch is visited once.
To test every waiting row against a filter of each new epoch would need no table, but costs obligations times epochs.

**One watermark for each session** (`Frame.Follow`). A silent batch then costs its settler and the wire nothing, and its asker one call.

**States are a flat log** (`StateLog`), and their changes meet the same watches as events. A leap pointer keeps a read of a hot key's distant past logarithmic.

**The past of states gives way.** Beyond its share the older half is shed, and the index denies holding those epochs. So a late batch goes to a scan, as it always did, and the scan replays the states from the last checkpoint.
The next checkpoint comes from such a replay too. A rule that always looks beyond what fits replays again and again.

## What each change gains

Shares of the monitors' samples in `Settler.step`, with the coding of its answers, on `orders` with 40 nodes, 200,000 events a second and 5,000 rules. Each is one profile on a busy machine, with the rest of the core unchanged. The versions were not timed alternately, nor at full size.

| | the whole run | seconds 5 to 14 | of which answering |
| --- | --- | --- | --- |
| sorted runs | 22.4% | | |
| segments, bundles, flat states and watermarks, which were not measured apart | 18.1%, with 1.8 in scans | | |
| an index of a tenth of the heap | | 18.5%, with no scans | 3.3% |
| a batch is brief if most of its windows are | | 15.5% | 1.8% |

The last row was a surprise. A few rules of `unless` gave nearly every batch a window with no end, so almost none followed a watermark, and all sat in the small room for long ones.

To digest a text from its bytes, and not char by char, took that from 0.5% to 0.3% on `orders`, in profiles of different sizes. The digests are the same.

## The floor, and what is left

An event of `orders` needs about 15 scattered cache lines here, or 0.3 µs when their misses overlap. The settler takes about 1.2 µs on a busy machine, by its share of the profile. That is four times the floor, and no item has over 2% of the monitors' time.
The largest are filters that read an event's texts (1.6%), chains in segments (1.8%), digests (1.3%) and the coding of answers (1.6%). Not tried: reading texts ahead, keeping only the fields that filters read, and sharing digests with the owner.

## What went wrong

**A wrong verdict, in seed 251 of the mode `faulty`, had two causes.** `Follow` could be written before the silence that covered matches which had been sent ahead, and the asker refused that message.
It then went on to read the later messages that it held for their keys, and took the hole for silence. The second defect was older. The first had hidden in hundreds of seeds, because a refused session begins afresh.
The simulator now fails a run in which a message is refused that no fault has garbled.
