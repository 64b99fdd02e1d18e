# A rendezvous that answers, and hubs that send in rounds

This follows [obligations-and-routers.md](obligations-and-routers.md). All figures are from the simulator with unlimited processors, on seed 1, and every verdict was
checked. "Full size" is 400 nodes and 2 million events a second, and "mid size" is a quarter of that, with 4 hubs.

## The problem

At 731214a, the workloads that search groups cost three to four times their budget, and over a tenth in messages. We counted the bits of every field of every message,
and the reason for which each packet left. That showed two causes.

- A key was paid for three times: the member fed a fingerprint, the owner sent the hub a whole digest, and the hub asked the member with another fingerprint.
- A hub answered each packet as it came. On `parcels` it sent each node about four an epoch, and each listed some 112 exceptions to its watermark, which alone took 4.5 bytes an event.

## Options

| design | outcome |
| --- | --- |
| members feed whole digests and fields, so that the hub never has to ask | on paper, about 19 bytes for each fed event of `ads`, whether or not anybody asks |
| both sides send fingerprints, and sums of the whole digests are compared afterwards | on paper, it needs a check for each pair of owner and member, which is the cost that hubs exist to avoid |
| a relay in each site, in front of the hubs | on paper, it saves packets but carries every byte twice |
| the hub sends once an epoch | built. At mid size, `ads` came to 23.2 bytes an event, and `parcels` to 12.2 |
| **that, and the hub fetches a fitting event's digest once and answers by itself** | built and kept (585fb02). At mid size, 15.1 and 10.9 |

A key's digest is spelled out to its hub only once. For later events with that key the hub guesses the digest, and the member checks all the guesses of a message with 64 bits.

## What each step gave at full size

Each cell has bytes an event, and then the share of central forwarding's messages.

| | `ads` | `parcels` | `orders` |
| --- | --- | --- | --- |
| before (731214a) | 33.6, 10.9% | 22.3, 10.5% | 15.3, 5.4% |
| rounds and fetches (585fb02) | 20.1, 5.8% | | |
| hubs and nodes in step (cf40d36) | 18.0, 4.9% | | 14.6, 4.9% |
| [routers on threads](routers-on-threads.md) (d1b582f) | 18.7, 4.9%, with two | 14.3, 6.0%, with three | 15.2, 5.1%, with three |

The share before for `ads` and `parcels` is that of seed 2. [Results](results.md) has the final figures on fresh seeds.

## What went wrong

- **We gave a wrong verdict.** To load obligations side by side, cf40d36 read a message's ids before its answers, and then removed a finished obligation by its own id. A placeholder
  for a repeated obligation had no id, so it removed obligation 0, which after a restart was never asked again. The 600 seeds that we ran before landing did not show it, and an
  independent campaign of thousands did (seed 980315). 0cb96e4 mends it. Run thousands of seeds of `--mode rendezvous` after any change to `protocol`, however harmless it looks.
- We took the watermarks' exceptions for the price of slow nodes. In fact one late obligation made all earlier messages due at the very next round, before their fetches had left. That listed
  160 nodes in each message, for 1.5 bytes an event and a sixth of a hub's time.
- One urgent answer hurried everything else in its message, since a message has one age. Candidates now carry their own.
- Holding back a node's epoch for a candidate in the past pinned its watermark, and made verdicts 1.5 to 2 s late. A hold now limits whichever came last, the event or the obligation.
- With a fixed length of fingerprint, 3 to 9% of guesses failed. The length now follows the failures.
- A router aimed at one false match in 160 messages, as a node does. But each one holds back a watermark that must then be sent again to all 400 askers. It now aims at one in 1,280.
- A watermark that has merely been published counts as due in the next slot, which looked like waste. Without that, and with the rarer false matches, `parcels` took 13.3 bytes and 4.6% of messages.
  But two cases of `RecoveryTest` then had stray verdicts over 500 ms, so it stays.
- Not hurrying the second try after a wrong guess saved no packets, and raised the worst delay from 468 to 518 ms. Coding a fetch's fields as "the same as the last" saved nothing.

## Where the bytes are now

On `ads`, of 18.7 bytes an event: fingerprints and digests take about 8, packet headers 2.4, the records of the verdict log 1.5, tested fields 1.8, and templates with their groups 1.3.
The budget is 8.7, and allows 0.5 for packets and records together. On `grid` those two alone take 2.6, against a whole budget of 2.7. So `grid` cannot reach 1.5 times its budget by any coding
of obligations. It would need fewer packets than a round an epoch, or a log that is not told which rules each event starts.
