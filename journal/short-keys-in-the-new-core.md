# Short keys in the new core

[Keys and settlers](mechanisms/new-core-keys-and-heaps.md) says how it works. Figures are single runs of `simulate --cores Infinity --folder` on a busy machine. **Small** is seed 1 with 40 nodes, 100,000 events a second,
500 rules and 10 s; every verdict was right in those. **Full** is `orders` with 400 nodes and 2 million events a second, stopped after two or three seconds with no verdict checked, so first mentions weigh much.

## The problem

Each key took 12 bytes each time. We counted the bits of every field, and where each key had been seen before. Bytes an event, small:

| | `orders` | `ads` | `parcels` | `grid` |
| --- | --- | --- | --- | --- |
| keys in obligations | 10.1 | 10.8 | 8.8 | 4.8 |
| keys in feeds | 0 | 13.2 | 14.9 | 0 |
| fields, arguments | 1.8 | 11.2 | 5.7 | 0.3 |
| shapes | 2.3 | 1.8 | 1.4 | 1.1 |

On `ads`, one key in seven that reached a hub was new to it. On `parcels` and `grid` nearly all keys are serial numbers.

## Options

| design | outcome |
| --- | --- |
| carry a key's plain value beside its digest, through owners, runs and hubs | not built. A digest that keeps the serial as an addend gives the codec the same, and nothing else has to know |
| a check for each answer | on paper 8 bytes for about 3 matches. One for each message serves about 30 |
| bind a prefix to the first key that it meets | built only for states, where a wrong key can be silent. For events each match is a witness, which needs no memory |
| a sum as the check | wrong: two asked keys with one prefix match each other's events, and the sums agree. The check is a chain, and a test has the case |
| hubs join fingerprints, and fetch digests for what fits, as the old core does | not built. Making keys whole beneath the frames leaves the hub's join exact. It costs a digest for each fed key that nobody asks about |
| parity symbols in place of the hub's question | on paper the slack is 70% of the digests, since a message has only about 20 new keys |
| the sender guesses which keys are new | built only where it is plain: two thirds of the keys about a single node are, so those go whole and save two legs. At groups a bid races its auction, so the hub asks the first sender and the others wait |

## Each change

The first step landed as one. Its parts were counted by field, and not run one by one; that count was not safe between threads, so it is approximate.

| bytes an event, small | `orders` | `ads` | `parcels` | `grid` |
| --- | --- | --- | --- | --- |
| at first | 26.4 | 55.9 | 45.2 | 14.2 |
| prefixes, fingerprints, serials, references and learnt odds | 16.1 | 36.7 | 25.4 | 8.9 |
| with all that follows, and the hubs' rounds and routes | 14.0 | 22.5 | 15.1 | 5.0 |
| the old core | 11.2 | 15.3 | 10.7 | 5.1 |

| bits | before | after |
| --- | --- | --- |
| a random key, to a node | 97 | 21 to 27, and 64 for a message |
| a serial key | 97 | 9 to 17 |
| a key that the session has sent a hub | 96 | 8 to 10 |
| a key that another node has | 96 | 33 |
| a common shape, on `orders` | 9.7 for all shapes | 3.3 |
| a match from a node, on `orders` | 9.4 | 2.2 |

At full size most of 5,000 sessions are thin, and first mentions were the largest item.

| full | before | after |
| --- | --- | --- |
| shapes numbered by the plan, keys about one node spelt outright, and their matches' nodes implied; other work on hubs landed in between | 26.4 bytes an event in the third second | 22.7 |
| a rare shape predicts its follower, the anchor moves with each row, and every escape is counted | 8.1 MB of shapes in about a second | 7.4 |
| a new text shares its start with the last; a sign has its own odds | 6.6 MB of arguments | 5.9 |
| two more bits in a prefix, so that the yearly bound holds without a measured rate | 4.0 MB of prefixes | 4.3 |

We expected the second row to halve the rare shapes. It did not, and common shapes between nodes went from 2.1 to 3.5 bits; why is not known.
References to keys that a node was sent whole aim at 0.7 MB there, and were not measured.

## Hot keys

Three nodes with 100 events an epoch each, nine in ten with one key. Bytes an event:

| rule | old core | after the first step | now |
| --- | --- | --- | --- |
| `count[-30,0]` at a node | 1.2 | 3.2 | 2.7 |
| the same at a group | 2.8 | 5.4 | 3.5 |
| `always[0,250] (seen implies eventually[0,5] done)` at a node | 1.2 | 8.7 | 3.7 |

A match now has no count unless its rule needs one; routes changed in the same step. The first two rows are mostly packets. The third asks its key again in each epoch, and hears each match once for each open batch.
Parts that travel whole would end that, and are still not built. As planned, a part carries its key's plain value, which would cost every cold key 16 bytes in place of 4. It should carry the digest.

## Time

On `orders` with 40 nodes and 5,000 rules, a profile gives the settler 23% of the monitors' time and the coding of obligations 18%. It is flat, and mostly cache misses: the largest item is finding a row's shape, at 5%.
The join was not rewritten, and is still at the [2 to 2.5 times its floor](settling-by-what-is-owed.md) that was last measured.

## Bounds

A settler cannot drop a batch, and leaving messages unread would hold up answers too. So only batches that it has yet to look at cause that, since work alone clears them. Any other is answered through the present and handed back.
There are three rooms, because with one a flood of long windows would starve short ones, and with two it would starve scans.

Coverage cannot end inside an epoch, and 10,000 obligations with different arguments can each match 10,000 events in one. Those matches now leave ahead of their coverage, and wait at the asker. The asker's heap for them has no bound.

## Would the simulator notice?

Its seeds draw prefixes of 4 and 8 bits, and tiny rooms. We took guards out in turn.

| guard | seeds with a wrong verdict |
| --- | --- |
| the asker's check | 4 of 50 |
| the hub's check | 0 of 50 in the usual mix; 2 of 100 in the modes `groups` and `rendezvous` |
| keeping matches that are ahead of their coverage | 0 of 50. `SessionsTest` has the case |
