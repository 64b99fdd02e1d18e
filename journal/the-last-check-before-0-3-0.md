# The last check before 0.3.0

## The first pass

It ran on **127eb18c**, on 10 January 2027, by a model that wrote none of the program. It had eight cores of a virtual machine whose other 24 were busy, so delays here say little. Later commits were not run.

**It found no lost event, and no wrong, repeated or missing verdict.** One reproduction showed its bug, at a rate that the known issue did not cover. Only 82 of the 197 reproductions were run to an outcome.

| check | outcome |
| --- | --- |
| upgrades from 647c8a0b, e2d2d397 and 2ac8620d | in each, 16,001 old verdicts stood, and 4,020 new ones were right |
| `release/build` and `release/check` | passed |
| the README's example and the tutorial, as typed, from the unpacked tarball | every step gave what its page says |
| `./obligo demo`, from a fresh clone | it built, served the console, gave 1.5 million verdicts with none wrong, and stopped on an interrupt. Verdicts took up to 5.5 s, on four shared cores |

### 45 minutes with long deadlines

`bench days` lets no deadline pass until its end, and `tools/long-run` has only short rules. So a script fed two shops and two banks, each pair loaded four to one, under `./obligo up` with default settings on four cores.

```
rule settled on s: sale at shops expect eventually[0,900] paid(id == s.id) at s.bank
rule kept on s: sale(amount >= 80) at shops expect always[0,1200] not recall(id == s.id) at banks
rule prompt on s: sale(amount < 20) at shops expect eventually[0,10] paid(id == s.id) at s.bank
```

Half of the sales are paid within a second, 42% after 31 to 90 s, and 8% too late or never. There were no faults. **All 28,308,000 verdicts came once, were right, and were not early.**
It began with 10,000 sales a second, which took more than the two cores that were planned. In the eighth minute that was lowered to 7,000. Sizes are in MiB, and those of disks are summed over all replicas.

| minutes | cores | journals | stores | most resident: busy shop, busy bank, quiet bank | median delay of `settled` in ms | longest of any rule | over 500 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 to 8 | 2.2 to 2.6 | up to 1,350 | 128 to 410 | 720, 688, 333 | 62 to 110 | 2,669 | 1.28% |
| 10 to 21 | 2.0 to 2.2 | 1,415 to 1,948 | 122 to 481 | 815, 730, 420 | 53 to 67 | 1,068 | 0.20% |
| 22 to 33 | 1.9 to 2.3 | 1,376 to 1,643 | 151 to 453 | 815, 723, 508 | 51 to 72 | 1,060 | 0.08% |
| 34 to 45 | 1.9 to 2.1 | 1,377 to 1,641 | 123 to 481 | 809, 729, 584 | 52 to 62 | 772 | 0.06% |

- **Journals, stores and delay stayed level.** The log's archives grew by 11 MiB a minute, since by default it keeps every verdict.
- **Live heaps stayed level.** They were counted in minutes 14, 29 and 44: 85, 84 and 83 MiB at the busy shop, and 28, 28 and 30 at the quiet bank. Those full collections caused 5,429 of the 24,140 late verdicts from minute 10 on, at most.
- **The quiet bank's resident memory rose to the end,** by about 7 MiB a minute, outside its heap. The other bank, with four times the load, stopped rising at 730. So this is probably the store filling its allowance, but the run was too short to show it.

### The reproductions

Up to five shared each four cores, which were about 90% busy. Each had its own network, and its usual limit of 900 s. A pass on full cores says less where a script needs a race or a flood.

| outcome | count | which |
| --- | --- | --- |
| passed | 75 | H1 to H11, H13 to H17, H101 to H124, P1 to P3, P5 to P7, P22, P49, P101 to P108, P203, U11 and X1 to X4, but for the scripts below |
| showed its bug | 1 | P9: see below |
| ran out of time, as [is known](two-checks-that-the-new-core-is-too-slow-for.md) | 1 | H5's open instances: 74,700 holds in 75 s, and 79,500 in a second run with no other reproduction on its cores, though a build shared them. Nothing died |
| needs the old core | 5 | H66, P4, W2, W19, and H110's switch of cores |
| stopped before an outcome | | H12, after nine minutes. It fills three nodes until they refuse, and they were still busy with its long-lived instances, in 4.7 GB of disk |
| not run | | H18, H19, H65, H201, H202, H6's paused ledger, P201, P202, X5 to X7, X101, X102, and every other W |

H121's instance with many steps passed, but kept another rule up to 176 epochs behind, which is [a known issue](bugs/h121-one-judgement-stalled-other-rules.md#still-open).
We had guessed that the reproductions mostly wait. They took over 120 s of processor time each on average, so running more at once gains little.

### Messages are over a tenth at 1,250 events a second

[P9](bugs/p9-a-tenth-of-the-messages.md)'s reproduction simulates `orders` on 40 nodes. The known issue put the limit at about 1,000 events a second for each node.

| build | saves | events a second for each node | messages |
| --- | --- | --- | --- |
| 2ac8620d, on either core | even | 1,250 | 9.24% |
| 127eb18c | even | 1,250 | 9.53% |
| 127eb18c | uneven, the default | 1,250 | **14.99%** |
| 127eb18c | uneven | 2,500 | 8.91% |

We first took it for a regression of the program. Bisecting led to 0bb39eb3, which gave [the simulator](a-harsher-simulator.md) the uneven saves of real machines. So the earlier figure was too kind, and the limit is higher on such disks.

## The second pass

It ran on **596d8bdc**, the program of 0.3.0, on the same day and machine, by another model that wrote none of it. This is a first version, of what ran before the Java tests took the machine.

**So far it has found no lost event, and no wrong, repeated or missing verdict.** Five of seven fault runs failed by lateness.

### The fault check

Each run had a fresh seed and four cores.

| run | seed | what failed |
| --- | --- | --- |
| `hubs-lanes` | 184278 | Verdicts took 5.5 s at the cold start, on cores that were 100% busy, and 7.4 s in [the slow minute](#a-slow-minute), at 43% |
| `crash-keepers` | 654990 | A log leader was killed in the slow minute, and verdicts took 14.3 s. The cores were about 32% busy before and after |
| `roll` | 697560 | Verdicts took up to 28 s during the four restarts that met the slow minute |
| `starve` | 869083 | Verdicts took 7.5 s at the cold start, at 100%. Three nodes changed their leaders in the slow minute, none with the warning of a starved leader |
| `upgrade-keepers` | 669743 | Verdicts took 7.0 s once all served after the upgrade, at 95%. That was 94 s after the first of them were due. Its only earlier run failed there too |

`fence` and `jabs-keepers` held.

### A slow minute

For about 70 s, the median acknowledgement took half a second in three separate clusters, where it had taken 20 ms. Those three and the long run all began to hand leads over within the same two seconds, and `status` said `slow_disk` in a fifth.
They shared no cores, but all used one virtual disk, as did some reproductions and the release's check. So we infer that the disk was slow. Nothing measured it at the time.
The failures of that minute stand, but they say little about the faults that those runs inject.
