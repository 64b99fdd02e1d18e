# A simulator as harsh as life

## The problem

Runs on 40 machines showed collapses and bytes that the simulator did not. Its saves took 5 to 20 ms, its prices were those of a deleted engine, a successor began at full speed, and no node told the control log of its close.
The prices also overcharged Meridian's busiest node several times, so the simulator showed one collapse that life did not have.

## What changed

All of it applies to `simulate --workload` and `--folder`. The random runs with faults, and the tests that pin a delay, keep their conditions, so that their seeds and limits mean what they did.

**Saves** follow the acknowledgements of the run of `46ca2631`: a median of 23 ms, 125 at the 99th percentile and 314 at the 99.9th. A slow save holds up the next. `--disks even` gives the former ones.
A trial at `2ac8620d` found that this explains a missing fifth of Meridian's bytes at full size: 3.92 an event with even saves, 4.83 with uneven ones, and 4.92 on real machines. Distance explained nothing: six real nodes sent 3.26 with round trips of 40 ms, and 3.29 without.

**Prices** were fitted to the time of each monitor's thread, from second 8 on, in one run of each workload at `dacec842`. Meridian had 40 nodes and 400,000 events a second, and the others 40 nodes and 200,000, with seed 5. The machine was half busy.
A search over a grid, for the least error in the logarithm, gave 0.7 µs for a unit of work, 100 µs for a packet and 0.05 µs for a byte. That overcharged hubs, so we chose 0.6, 70 and 0.2. The cells give charged over measured time, for the median node, the busiest node and the hubs.

| workload | former prices | these |
| --- | --- | --- |
| `meridian` | 1.9, 4.6, 1.1 | 0.9, 2.2, 2.0 |
| `orders` | 1.1, 2.0, 1.1 | 0.9, 1.1, 1.9 |
| `ads` | 1.2, 1.3, 1.3 | 0.9, 0.9, 1.4 |
| `parcels` | 1.1, 1.9, 1.1 | 0.8, 1.0, 1.2 |

A fourth price, for each turn, cut the error by only 13%, and was left out. Hubs are now overcharged, but the measured times leave out sockets and TLS, of which real hubs have most.

**A monitor that takes over** takes five times as long over its first half second of work. That adds two seconds, where a real hand-back to a cold process took 3.5 s against 1.7 for a warm one.
At first every monitor began cold. A quiet node then stayed slow for twelve seconds, and a healthy Meridian had a 99th percentile of 1.3 s, which real runs with their warm-up do not have. `--disturb slowdown --at 0` still gives a cold start.

**Each close** is noted in the control log. **Heaps** needed no change: the usual limits are those of 3 GiB, the least that a process gets.

## What it shows

These are of `dacec842`, with every monitor beginning cold, on 20 s of the traces above.

| | median delay | longest | bytes an event |
| --- | --- | --- | --- |
| `orders`, each monitor at 0.2 cores | 8.0 s | 32 s | 9.1 |
| `ads`, at one core | 0.34 s | 3.1 s | 21.6 |
| `ads`, at 0.2 cores | 41 s | over 137 s, with 325,000 verdicts still owed | 25.2 |

## What it still leaves out

Monitors do not compete for a machine, and nothing elects leaders. So only real processes show a starved leader.
