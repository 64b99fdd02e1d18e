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
