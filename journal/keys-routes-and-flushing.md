# Keys, routes and flushing: from 35% to 9%

**Problem.** Whole keys sent direct in every epoch cost 35% of central forwarding. The aim is under 10%, within 500 ms.

**How it was measured.** The production monitors in virtual time, at full size, with 136 bytes for each packet and
every verdict checked (none wrong), at `2ae7e23`. Every losing design is still in the code, as a setting.

    ./obligo simulate --workload meridian --nodes 400 --rate 2000000 --rules 5000 --seconds 4 --seed 11 [flags]

Journals are local there and the log's copies are estimated, so "total" is what `journal: local` would give.

| keys | thin flows | patience | flags | byte | message | total | lean | delay p99 / max, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| whole | direct | 0 | `--fingerprint-bits 0 --no-relay --patience 0` | 35.2% | 8.48% | 39.0% | 74.1% | 87 / 121 |
| whole | relayed | 100 | `--fingerprint-bits 0` | 15.3% | 0.84% | 17.7% | 32.1% | 308 / 457 |
| fingerprints | direct | 100 | `--no-relay` | 18.0% | 4.76% | 20.4% | 37.8% | 308 / 457 |
| fingerprints | relayed | 0 | `--patience 0` | 20.0% | 4.25% | 23.8% | 42.1% | 106 / 173 |
| fingerprints | relayed | 50 | `--patience 50` | 11.9% | 1.63% | 14.8% | 25.0% | 233 / 278 |
| **fingerprints** | **relayed** | **100** | | **8.9%** | **0.69%** | **11.3%** | **18.7%** | **308 / 457** |

It takes all three. Leave any one out, and the share is over 15%.

## Keys

A fingerprint has as many bits as it takes to tell a key from the settler's events in its window, plus 8. Sorted and
Rice-coded, with the amount that a quarter of holds must send, a hold costs about 4.2 bytes.

I first reckoned on 6 spare bits. That overlooks that one digest covers a whole letter: one false match sends all its
obligations again. So the length also grows with the size of the letter, which sorting pays back. With 8, 38 letters a
second are doubted, of 11,700, and sending them again costs 0.05%. One more bit would cost 0.075%, so this is near the
best. A link with one obligation to a letter sends whole keys, since the digest would cost as much.

Not built: the settler can see most false matches itself, as an event that meets two watches. That would save 3.6
bits, or 0.27%, but would send whole keys for every repeated key.

## Routes

The relay is the leader of the node's log partition. A node sends it a packet anyway, and it already has a standby.
Relays of their own would add 800 packets an epoch, or 1.1%. A flow goes direct once its payload outweighs a packet.

On a timeout, parcels first went direct. On real machines that was a mistake: a slow start timed out thousands of thin
links, each opened a TLS connection, and the handshakes made everything slower. A detour now goes through another hub
(`8c7b080`; the direct one is in its parent).

## Flushing

A fixed wait on each leg adds up: three legs of 110 ms break the promise. So each leg has a deadline counted from the
end of the epoch that its news is about. A late leg then takes time from the next.

| step, at full size | packets a second | byte share |
| --- | --- | --- |
| deadlines alone (`dbde4ea`) | 19,600 | 9.8% |
| askers send on even epochs, answerers on odd ones; hubs hold 45 ms instead of 30 | 14,100 | 9.2% |
| on its turn a node sends every answer that it has (`1e950e1`) | 12,900 | 8.9% |

I had expected deadlines alone to fall into a rhythm of two epochs. They did not: each of a region's sixteen settlers
kept its own phase, so something was due in every epoch.

Deadlines were first counted from when an epoch was *saved*, so a slow disk bought time that nobody had: one healthy
seed in 7,000 came in at 502 to 532 ms. They now count from the rhythm of the earliest.

## What is left

At `dbde4ea`, in shares of central forwarding: heavy flows 2.2, thin flows to and from settlers 2.1, wires between
regions 1.2, verdict records 1.3, and packets 2.7 (now 1.8).

**The total share with local journals is missed**: 11.3% here, as each record is copied twice more. It needs a byte
share of 7.5%. Datagrams in place of TCP would save about 1.0 by arithmetic, and the settler's own detection of false
matches 0.3; together they would just do. [the-last-two-points.md](the-last-two-points.md) goes on from here.

## A deadline counted from the wrong news

One healthy seed in a run of 10,000 (500648) came in at 532 ms. A rule looked at a group, and the owner's own event
decided it while an earlier one was still on its way from another member. The verdict waited as if it were fresh. A
verdict that more than one node could have proved is now taken to be two epochs old; seed 777040 later showed that it must be three. Meridian's figures in the
simulator (40 nodes) did not move. A chain or an `until` whose goal is at either of two nodes can still be late in
this way, in principle; no seed has shown it.
