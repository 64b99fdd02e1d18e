# Giving the simulator a processor and a link

## The problem

In the simulator computing took no time, and links had no limit. So it could never fall behind. A workload that cost 88% of central
forwarding's bytes there cost 246% on real machines, and was minutes late within a minute.

## Options

| option | outcome |
| --- | --- |
| charge each turn the processor time that it really took | rejected without a trial: a seed would no longer repeat, and the time depends on the compiler's progress and on what else runs |
| charge for packets and bytes alone | it misses a node that is busy with its own events, and a costly rule that sends nothing |
| charge for work that the monitor counts, and for packets and bytes | chosen |

`Monitor.workDone` is the count. A turn's packets, log commands and checkpoints leave when the turn has been paid for, and whatever arrives
meanwhile waits. Packets then queue for the sender's link, and are lost if 8 MiB are waiting already.

## The prices

We compared charged time with the measured time of each monitor's thread, over 12 s of five workloads of 40 to 48 nodes. A least-squares fit was no use:
packets and bytes rise together, so it gave one of them a negative price on every workload. We chose round figures instead: 1.5 µs for a unit of work, 30 µs for a packet
and 0.1 µs for a byte. The table gives charged time over measured time.

| workload | median node | busiest node | hubs |
| --- | --- | --- | --- |
| `meridian` | 1.02 | 1.87 | 1.12 |
| `orders` | 0.41 | 0.55 | 2.19 |
| `grid` | 0.35 | 0.63 | 0.74 |
| `ads` | 0.64 | 0.44 | 0.92 |
| `parcels` | 0.60 | 0.55 | 1.83 |

So the model is right to within a factor of two or three. The measured times are high, since they include code that is not compiled yet, and caches that
fifty monitors share; they leave out sockets and TLS. At first we did not count the obligations that an owner writes. The busiest node of `ads`, which asks
every member of a group, was then charged 0.22 of its time.

The link sends 200 Mbit/s, which is about what our virtual machines manage with 1,500-byte packets.

## What it leaves out

Monitors do not compete for a machine's cores or link. A monitor with several threads still gets one core. Ingest, journals and the log's own
state machine cost nothing, a receiver's link has no limit, and a lost packet is not sent again by TCP.

## What it showed: lateness feeds itself

These runs are of the engine of `4cbec19`, with pools and the survey. We had inferred from the gap between simulator and machines that being late
makes it send more. To test that, we ran the same trace on slower and slower monitors: 24 nodes, 10,000 events a second and 300 rules, for 70 s, with nothing failing.

| workload | each monitor has | bytes an event | delay, p99.9 | verdicts still missing two minutes after the load |
| --- | --- | --- | --- | --- |
| `ads` | no limit | 55.8 | 373 ms | 0 |
| | 0.1 core | 56.6 | 438 ms | 0 |
| | 0.05 core | 72.5 | 20 s | 0 |
| | 0.03 core | 222.1 | 162 s | 237,760 |
| | 0.7 Mbit/s | 230.6 | 183 s | 657,978 |
| `parcels` | no limit | 43.6 | 403 ms | 0 |
| | 0.05 core | 44.8 | 2.7 s | 0 |
| | 0.03 core | 102.5 | 157 s | 33,946 |
| `orders` | no limit | 27.8 | 408 ms | 0 |
| | 0.025 core | 29.2 | 1.0 s | 0 |
| `grid` | no limit | 13.0 | 397 ms | 0 |
| | 0.02 core | 13.5 | 2.1 s | 0 |

So it is true: on the two workloads that search groups, a slower cluster sends two to four times as much for the same events. The addressed
ones were only a little late in these runs, and sent about 5% more. Our guess at the path was at best half right. We expected owners to fall back to asking every member, which is traffic from node to node.
On `ads` at 0.03 core that rose only from 31 to 49 bytes an event, while the traffic that touches hubs rose from 25 to 173. We did not find out how much of
that is relayed asking, and how much is sent again.

The three disturbances, on the same traces with 0.1 core for each monitor:

| workload | disturbance | on time again after | worst second's bytes an event, over the usual |
| --- | --- | --- | --- |
| `ads` | surge | 9.6 s | **2.12** |
| | pause | 12.8 s | **3.13** |
| | loss of a hub | 0.3 s | 1.25 |
| `parcels` | surge | at once | 0.99 |
| | pause | 6.4 s | **2.41** |
| | loss of a hub | 4.2 s | 1.30 |
| `orders` | surge | at once | 1.17 |
| | pause | 3.7 s | 1.79 |

The plainest case has one rule, which looks for a key at any of 24 nodes, and a load that keeps each node a fifth busy. Losing a hub for 3 s multiplied the bytes by 8.8.
A node that was paused for 10 s **never** recovered: it was fully busy, and still late when the trace ended 52 s later. The load had not changed, so its own lateness kept it late.

At full size with one core for each monitor, `grid` keeps up after a late start: 9.75 bytes an event, and a p99.9 of 0.6 s. `orders` collapses at its hubs. The work that
the busiest took on grew from 1.7 core-seconds in the first second to 10.8 in the sixth, and bytes an event reached 105, against a steady 27 with no limits; we stopped that run before its verdicts were checked. The model
charges that workload's hubs about twice too much, so real machines may hold out longer.
