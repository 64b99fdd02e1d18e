# When nodes write records, and write to each other

## The problem

A node wrote a record 20 ms after any news. News comes with each epoch, each hub's round and each peer's answer, so that made about six records in two epochs. Each costs a packet, a head for every open epoch,
and a sweep of the open instances at both ends. On a quiet Meridian, messages were 12.7% of central forwarding's, which breaks the promise. Two nodes wrote to each other 110 ms after a frame was ready, and an answer started a timer of its own.

## The design

**A record waits by the age of its news** (`RecordTimer`): until 250 ms after the oldest epoch that may have proved one of its verdicts was saved. By then a turn and the hubs' rounds are over. News that is older waits 10 ms.
So the slowest verdicts are no slower, and the median is. A [full record or packet](what-a-wait-is-worth.md) no longer waits.

**Two nodes write in alternate epochs** (`Turns`). Each sends five packets a second, and an obligation and its answer each wait one epoch at most.

Single runs of `simulate --cores Infinity` with 40 nodes. Each cell has bytes an event, then the share of messages, then the median and the slowest verdict in ms.

| | Meridian, 770 events a second a node | Meridian, 5,000 | `orders`, 2,500 |
| --- | --- | --- | --- |
| the old core | 8.59, 10.3%, 152, 390 | 3.02, 2.0%, 152, 408 | 12.58, 5.0%, 252, 400 |
| a record 10 ms after any news | 9.78, 13.1%, 114, 362 | 3.57, 2.4%, 114, 362 | 15.36, 7.3%, 207, 362 |
| by age, or with any packet to the hub | 8.81, 11.0%, 128, 360 | 3.35, 2.0%, 128, 360 | 14.65, 6.2%, 228, 362 |
| by age alone | 8.17, 9.6%, 213, 360 | 3.25, 1.8%, 140, 360 | 14.43, 5.8%, 228, 362 |
| and alternate epochs | 8.21, 9.5%, 140, 388 | 3.26, 1.7%, 118, 400 | 13.78, 4.8%, 223, 400 |

These runs came before the two mends below, which write a few more records.

## What failed

- **To take an answer's age from its coverage.** A hub may tell of two turns at once, and seed 910116 was late at 542 ms. The age is now that of the first due epoch after the last answer, or of the oldest match.
- **To count only the news that came.** In seed 910651 an instance was decided by its owner's new epoch, while an answer that would have decided it two epochs sooner was on its way: 521 ms. Cancelling a batch now counts as news of the last turn.
- **One record for each epoch, whatever its age,** was not built. It adds up to 80 ms to the slowest verdicts.

## Disturbances

A pause of 10 s outlasted the 64 epochs after which owners park instances, so on its return a node was asked seconds of obligations again, in jobs that merge less than slabs do.
On Meridian with 40 nodes and `--cores 1` the worst second had 3.49 times the usual bytes, and all was on time after 6.7 s. With parking put off beyond the pause it had 1.44 times, and took 3.0 s.
Owners now wait 128 epochs while they have room.

Nothing paces a node that comes back, since that would delay its verdicts only to spread their bytes. So the worst second depends on its share of the traffic. On `ads` with 40 nodes and four hubs:

| | on time again after, s | the worst second's bytes, times the usual |
| --- | --- | --- |
| the busiest node is paused for 10 s | 1.2 | **2.33** |
| it is lost for 3 s | 1.0 | 1.88 |
| the busiest hub is lost for 3 s, and is asked again over 25 turns | 3.6 | **2.01** |
| the same over 35 turns | 4.0 | 1.98 |
| three times the rate for 10 s | 0.2 | 1.08 |
