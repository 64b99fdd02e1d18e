# Lost last packets

## The problem

`HostileInputTest` runs a cluster with tiny heaps on a network that loses a fifth of its packets, and allows it 180 s to come to rest. With seed 10006 it passed or failed by chance, since any change to any message draws other losses.
Of 52 draws, eight took over 180 s, and the worst 292 s.

We first blamed the turns of a hub's global rules. But in the slow draws the nodes' own instances took just as long. An owner with room for one event asks, waits and asks again, so it pays for each round trip, and those took 5 to 20 s.

The last segment of a burst leaves no hole when it is lost, so only a probe finds out. That came after 1 s, since an acknowledgement may wait 650 ms for a packet to ride on, and then every 2 to 2.5 s.
The probe, its reply and the segment must all arrive, which half of them did. A question about a group waits for the worst of some twenty such legs.

## The two changes

- **A link that has lost a segment probes after 200 ms** (`EarlyProbes`). A loss is a request to resend that follows a probe with no acknowledgement between them. It pays for 32 early probes, so a link that loses nothing sends what it sent before.
  They go to the known replica alone, do not count towards silence, and stop with over 16 KB in flight, which each reply would have sent again.
- **A global rule's turn waits for late nodes**, as long again as the others took. Some node was late in nearly every turn, and the rule then threw away all that it had read.

| seed 10006, draws 10006 to 10065 | over 180 s | over 90 s | worst |
| --- | --- | --- | --- |
| as it was (52 of the draws) | 8 | 16 | 292 s |
| turns wait (47 of the draws) | 8 | 15 | 266 s |
| early probes | 0 | 4 | 133 s |
| both | 0 | 0 | 68 s |

Every verdict was right in the last two rows, which are the only ones that we checked.

## Not taken

- **To probe every link early** would answer each delayed acknowledgement with two more packets.
- **To count losses for the whole monitor** would make it probe all its peers after one had been away.
