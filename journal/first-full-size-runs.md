# What broke first at full size

The runs: `meridian` with 400 nodes, 2,000,000 events a second and 5,000 rules, on 124 virtual machines in four sites
40 ms apart, with packets of 1,500 bytes, TLS and fsync. Regions shared 96 two-core machines; each settlement node and
each log process had four cores. Drivers ran beside the nodes. The machines' speeds differ by up to a factor of two, and
their network is tunnelled, which costs them CPU. Each row is one run. No verdict of any was wrong.

| run | commit | steady s | verdicts | byte, message, total, lean share % | steady delay p50, p99, p99.9, max ms | ack p99 ms | cores | RSS median, max MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1. cold | 175846d | 60 | 332 M | 17.9, 3.52, 129.0, 37.7 | 162, 23,695, 39,679, 48,511 | 9,135 | 92.4 | 258, 3,707 |
| 2. primed | 83f0fff, with the ramp and G1 settings of c92b2a1 | 50 | 384 M | 9.6, 2.11, 120.3, 20.2 | 153, 360, 1,353, 4,303 | 44 | 59.0 | 228, 1,391 |
| 3. primed | c92b2a1 | 300 | 1,683 M | 9.4, 1.81, 119.8, 19.9 | 162, 311, 376, 3,777 | 39 | 51.6 | 299, 2,628 |
| 4. two machines cut off | 974029f, with the change of 61be9e8 | 90 | 592 M | 10.3, 2.02, 118.5, 21.6 | 160, 374, 2,935, 6,335 | 45 | 58.0 | 218, 1,380 |
| 5. `journal: local` | the same | 40 | 332 M | 10.1, 1.15, 12.9, 21.3 | 152, 333, 2,195, 13,519 | 33 | 47.9 | 207, 1,209 |

Run 5 is not clean: drivers began up to 14 s late, and four links had not recovered from run 4's partition. We did not
establish whether these explain its tail.

## Cold JVMs cannot take the full rate

In the first 8 s of run 1 the median machine was 84% busy, with compiling and with the threads that open links. The
slowest reached 100%, leadership changed some 200 times, and it took 54 s to catch up. On one 32-core machine, 40 nodes
stalled for 10 s in the same way; the longest delay fell from 14.1 s to 4.8 s once quiet processes ran without the
optimising compiler (eb5eda2), though other work shared that machine.

`--warmup 440` raises the rate gradually over 30 s. That measures a running system, but it cures nothing: a whole cluster
that starts under full load will still be late for most of a minute.

## Heaps filled with garbage

Events live for a few seconds, so nearly all are promoted and then die. We first took the rising RSS for a leak. A heap
histogram of a region at 2,058 MiB showed about 50 MB alive in 1.9 GB of old space: Java 25's serial collector had grown
it rather than collect it.

| setting | seen |
| --- | --- |
| G1 for busy nodes, 20 ms pauses (run 1) | settlement nodes near 3 GiB, with 14% of a core in collection |
| the same with `MaxTenuringThreshold=1`, `GCTimeRatio=4`, 30 ms (runs 2, 3) | settlement node s00 flat at 0.8 GiB, 3.5% of a core; the busiest region still grew, to 2.6 GiB |
| serial for the others (run 3) | the median grew by 0.37 MiB a second, without end |
| **G1 for all, with a fixed marking threshold (61be9e8; run 4)** | the median went from 211 to 215 MiB in the last 70 s, the busiest region from 985 to 1,006 |

The last has been watched for 134 s only, and one middling region (r013) was still growing, at 638 MiB.

## The longest delay is not yet within the promise

In run 3, 45 of 149 two-second steps had some verdict later than 520 ms, and the worst took 1.7 s. No leader changed under
load. We have not found the cause; collector pauses and stalls of the virtual machines are the suspects.

The maxima of runs 2 and 3 are from the last second. Closing came straight after the last epoch, and its millions of
`undecided` verdicts, each with evidence, presumably went ahead of the last `met` ones. The benchmark now closes a second
later; none of these runs did.

In runs 3, 4 and 5, some 900, 300 and 9,500 right verdicts came before their epoch had ended by the driver's clock. In
runs 3 and 4 they were on a few slow machines, nearly all of one site. None did on a single machine, so we take it for
the offset between clocks, which we did not measure.

## Losing machines (run 4)

The machine of settlement node s00 was cut off during a burst. Verdicts that needed it took up to 3.2 s, and were back
within 500 ms 4 s after the cut; the p99 of the others stayed under 340 ms. Later a log leader was cut off. Verdicts took
up to 6.4 s; the p99 was back under 500 ms after 8 s, and the last stragglers after 11 s.

## Where the CPU goes (run 3, per cent of a core)

| process | all | of which |
| --- | --- | --- |
| quiet region (371) | 10 | monitor 3.7, Ratis 1.6, copy links 1.0 |
| settlement node (16) | 28 | monitor 12.5, collection 3.5 |
| log (12) | 62 | Ratis, with applying records, 28; virtual threads, which filter the log for each driver, 18; monitor 5.6 |
