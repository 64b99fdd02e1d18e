# This core against the old one, on fresh workloads

## The question

The old core is deleted, so this one should be no later and send no more, both healthy and overloaded. **It misses that.** Healthy in the simulator, it is sooner, but sends more on nine workloads of ten. Overloaded, its slowest verdicts are later.
[On real processes](#on-real-processes) it uses fewer cores and sends more bytes, and is sooner on one workload of two.

## The runs

Ten fresh seeds of `random`, with 24 nodes, 24,000 events a second, 500 rules and 20 s, ran once each in the simulator, which repeats exactly. "Old" is the default core of `2ac8620d`, and "this" is `e1d18453`.
A cell has bytes an event, the median delay and the longest, in milliseconds if healthy and otherwise in seconds. No verdict was mistaken.

| seed | healthy: old | this | `--cores 0.025`: old | this | this, `--cores 0.038` |
| --- | --- | --- | --- | --- | --- |
| 9101 | 20.3, 269, 395 | 25.2, 228, 386 | 19.3, 7.8, 20 | 18.9, 23.1, 121† | 22.9, 10.6, 34 |
| 9102 | 13.9, 252, 402 | 14.3, 228, 340 | 12.3, 1.9, 8 | 11.9, 6.8, 37 | 15.7, 1.3, 23 |
| 9103 | 13.8, 252, 423 | 16.2, 231, 407 | 14.6, 1.5, 4 | 15.9, 7.5, 32 | 19.5, 1.3, 18 |
| 9104 | 14.4, 259, 391 | 17.0, 228, 396 | 12.4, 2.5, 5 | 14.7, 10.3, 47 | 16.5, 1.4, 20 |
| 9105 | 17.8, 265, 390 | 16.9, 228, 345 | 17.2, 5.0, 15 | 13.1, 10.1, 32 | 16.7, 2.0, 14 |
| 9106 | 17.9, 278, 396 | 19.6, 233, 368 | 17.8, 5.3, 11 | 17.3, 27.0, 78 | 19.2, 10.7, 23 |
| 9107 | 15.9, 261, 397 | 16.9, 228, 381 | 13.9, 1.8, 4 | 14.9, 3.0, 26 | 18.6, 0.7, 2 |
| 9108 | 17.7, 266, 390 | 18.4, 233, 368 | 17.2, 4.4, 12 | 15.3, 11.4, 33 | 17.4, 2.6, 21 |
| 9109 | 14.6, 252, 413 | 17.4, 233, 352 | 13.2, 3.1, 7 | 14.8, 9.0, 37 | 17.8, 2.3, 19 |
| 9110 | 13.5, 262, 390 | 17.1, 228, 340 | 13.6, 1.5, 4 | 14.7, 9.0, 29 | 19.4, 2.0, 15 |

† The simulator stopped waiting with 7,457 of 1.1 million verdicts still owed.

Bytes are counted only until the trace ends, which flatters a run that is far behind then.

**Equal `--cores` is not an equal processor.** The simulator's price for a unit of work was fitted to the old core. Healthy, it charged this core 0.43 to 0.76 cores and measured 0.23 to 0.42. It charged the old one 0.27 to 0.43, and measured 0.35 to 0.63, on a busy machine.
The last column gives both about the same healthy load, which still assumes that this core is no cheaper. Its median is then lower on seven seeds, and its longest delay on two. We did not refit the price, since the timing of many tests rests on it.

## Why it sends more

A throw-away patch tallied the coder's bits. These are bytes an event, on the four worst seeds.

| | 9101 | 9103 | 9109 | 9110 |
| --- | --- | --- | --- | --- |
| more than the old core, in all | 4.9 | 2.4 | 2.8 | 3.6 |
| of that, from hubs to nodes | 6.1 | 2.2 | 1.7 | 1.3 |
| hubs to nodes: arguments | 4.5 | 1.2 | 0.2 | 0.3 |
| hubs to nodes: keys and shapes | 3.4 | 2.0 | 1.6 | 1.8 |
| nodes to hubs: the exchange of keys | 1.5 | 4.0 | 7.0 | 2.8 |

The gap is mostly in what hubs forward. A feed has no fields, so each obligation that tests one goes on to the member that has its key, with its arguments a second time. Flows too thin for a feed are copied to every member.

## Why it is later under overload

Its busiest node is charged 1.5 to 2.3 times the old core's, against 1.5 for all monitors together, and the longest delays that we looked at were that node's own instances. Lateness adds some work too: nearly a third at the nodes on 9103 with `--cores 0.025`. Members fed 1.8 times the rows, since hubs opened over twice as many rendezvous. In the runs that we counted, next to nothing was parked and nothing was scanned.

## What failed

| trial | bytes an event on 9101, 9103, 9109 and 9110 |
| --- | --- |
| healthy, as it is | 25.2, 16.2, 17.3, 17.1 |
| a fed row counts as 0.4 forwarded ones | 27.4, 17.4, 19.4, 16.9 |
| as 2.5 | 24.7, 17.0, 17.0, 17.7 |
| flows go direct from half as many keys | 25.2, 16.3, 17.4, 17.5 |
| `--cores 0.038`, as it is | 22.9, 19.5, 17.8, 19.4 |
| a rendezvous stays until it has lost what a new one would cost | 22.4, 19.2, 17.9, 19.4 |

We had guessed that late owners made hubs close and reopen rendezvous, as they once did on the old core. The last trial mends that, but gained under 3%, and shortened the longest delay on one seed. So none was kept: the thresholds are near their best, and the gap is in the design.

## On real processes

The simulator only prices work, so we also ran both cores healthy, in real time. "Old" is `2ac8620d` and "this" is `6cb1e9d4`, each with its default settings.
They took turns, old first, three times each, on a virtual machine of 32 AMD EPYC cores that ran nothing else. No round was thrown away. Each turn ran both workloads, on seeds that nothing was tuned on:

```sh
./obligo bench --nodes 40 --rate 200000 --rules 5000 --seconds 30 --seed 73411 --report meridian.json
./obligo bench --folder random --report random.json
```

The folder is seed 73412 of `random`, with 16 nodes, 40,000 events a second, 500 rules and 240 epochs. The figures leave out the first 40 epochs, and the rows are in the order run.
**In all twelve runs, `wrong` was 0 and `failures` was empty.** A run has 17.8 million verdicts on Meridian, and 675,345 on `random`.

| workload | core | late | delay in ms: median, 99th percentile, longest | cores | bytes an event | `byte_share` | `total_share` | `message_share` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Meridian | old | 0 | 124, 272, 390 | 8.63 | 2.79 | 5.63% | 111.7% | 2.42% |
| | this | **5** | 103, 230, **525** | 7.43 | 2.95 | 5.97% | 111.8% | 2.17% |
| | old | 0 | 120, 262, 445 | 8.06 | 2.77 | 5.60% | 111.7% | 2.44% |
| | this | 0 | 101, 229, 377 | 7.22 | 2.90 | 5.86% | 111.6% | 2.16% |
| | old | 0 | 117, 268, 363 | 7.99 | 2.78 | 5.61% | 111.7% | 2.42% |
| | this | 0 | 102, 237, 397 | 7.28 | 2.89 | 5.84% | 111.6% | 2.16% |
| `random` | old | 0 | 166, 283, 362 | 6.20 | 8.36 | 20.96% | 154.6% | 6.24% |
| | this | 0 | 192, 303, 327 | 5.06 | 9.64 | 24.17% | 154.4% | 5.57% |
| | old | 0 | 166, 269, 356 | 5.53 | 8.27 | 20.75% | 154.3% | 6.11% |
| | this | 0 | 190, 303, 323 | 4.97 | 9.69 | 24.32% | 154.5% | 5.60% |
| | old | 0 | 165, 288, 346 | 5.74 | 8.21 | 20.59% | 154.2% | 6.25% |
| | this | 0 | 192, 302, 328 | 4.98 | 9.65 | 24.20% | 154.4% | 5.56% |

Each change below is between the medians of three runs, and in each the two cores' ranges do not overlap.

| this against old | median delay | 99th percentile | cores | monitoring bytes | messages |
| --- | --- | --- | --- | --- | --- |
| Meridian | 15% less | 14% less | 10% fewer | **4% more** | 11% fewer |
| `random` | **16% more** | **7% more** | 13% fewer | **17% more** | 11% fewer |

So this core is cheaper on a real processor, though the simulator charges it more, and it does send more bytes. With the copies between replicas, the traffic is the same.
The simulator's lower median on `random` did not hold here. The seed and the size differ too, and we have not looked for the cause.

- **Five verdicts of 15.8 million took over 500 ms** in this core's first run of Meridian, though no fault was made. We do not know why.
- The machine's host has other tenants. In the six turns, its cores waited 197, 42, 18, 24, 17 and 8 s in all for the host's. So the first turn, the old core's dearest, was the most disturbed.
- On `random`, the delays and `late` are of a sample of 5,109 verdicts, so its longest delays say little.
- This is one seed of each workload, over loopback, and says nothing of overload.

## What to try next

- A hub fetches an event's fields once, and tests all the obligations about its key itself. That aims at the 4.5 bytes of 9101. [To feed the fields](bytes-of-the-new-core.md#what-failed) has failed before.
- Refit the simulator's prices, or compare the cores under overload on real processes.
