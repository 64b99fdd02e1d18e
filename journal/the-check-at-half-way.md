# The check at half way

A model that wrote none of the code checked `299ac1fe` against `dacec842`, in 35 minutes. Later commits were not run. No failed run was repeated on the same build, and no limit or seed was changed.

- **One of eight runs of the fault check failed.** Two [needless gaps](bugs/a-post-that-returned-left-a-gap.md) made 468 instances `undecided`. No run had a false `met` or `broken`, or a verdict that was lost, reversed or repeated.
- **All traffic together is halved.** That costs 17 to 20% more cores, and the median delay is 12 to 27% longer.
- One test was deleted by accident, and five epochs across sites are now listed as not kept.

## Timings

The two builds took turns, old first, three times each, with default settings, on a virtual machine of 32 AMD EPYC cores that ran nothing else. No run was thrown away, and nothing was tuned on these seeds.

```sh
./obligo bench --nodes 40 --rate 200000 --rules 5000 --seconds 30 --seed 58311 --report meridian.json
./obligo bench --folder random --report random.json
```

The folder is seed 58312 of `random`, with 16 nodes, 40,000 events a second, 500 rules and 240 epochs. The figures leave out the first 40 epochs.
**In all twelve runs, `wrong` was 0 and `failures` was empty.** A run has 17,786,839 verdicts on Meridian, and 617,003 on `random`. "Copies" is `copy_bytes` divided by `lean_central_bytes`.

| workload | build | late | delay in ms: median, 99th percentile, longest | cores | bytes an event | copies | `byte_share` | `lean_share` | `total_share` | `message_share` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Meridian | old | **8,875** | 106, 286, **876** | 7.84 | 3.13 | 2.26 | 6.34% | 13.5% | 112.2% | 2.19% |
| | new | 0 | 128, 242, 379 | 8.60 | 2.96 | 1.09 | 5.99% | 12.8% | 56.9% | 2.53% |
| | old | **12** | 101, 222, **626** | 7.01 | 2.92 | 2.26 | 5.90% | 12.6% | 111.7% | 2.17% |
| | new | 0 | 126, 240, 433 | 8.32 | 2.95 | 1.09 | 5.97% | 12.8% | 56.9% | 2.52% |
| | old | 0 | 99, 220, 363 | 6.80 | 2.89 | 2.26 | 5.84% | 12.5% | 111.7% | 2.15% |
| | new | 0 | 128, 242, 402 | 8.39 | 2.97 | 1.09 | 6.00% | 12.8% | 56.9% | 2.53% |
| `random` | old | 0 | 194, 306, 327 | 5.05 | 9.01 | 2.54 | 19.98% | 36.6% | 158.7% | 5.23% |
| | new | 0 | 217, 333, 346 | 5.86 | 9.19 | 1.05 | 20.39% | 37.3% | 78.0% | 5.47% |
| | old | 0 | 192, 300, 320 | 4.83 | 9.03 | 2.54 | 20.03% | 36.6% | 158.8% | 5.25% |
| | new | 0 | 212, 326, 336 | 5.26 | 9.09 | 1.05 | 20.17% | 36.9% | 77.8% | 5.45% |
| | old | 0 | 191, 306, 324 | 4.66 | 9.03 | 2.54 | 20.03% | 36.6% | 158.8% | 5.27% |
| | new | 0 | 215, 329, 333 | 5.63 | 9.10 | 1.05 | 20.19% | 36.9% | 77.9% | 5.51% |

These are the changes between the medians. The two builds' ranges overlap only where it says so.

| new against old | all bytes | median delay | 99th percentile | cores | monitoring bytes | messages |
| --- | --- | --- | --- | --- | --- | --- |
| Meridian | 49% fewer | **27% more** | 9% more, overlapping | **20% more** | 2% more, overlapping | **17% more** |
| `random` | 51% fewer | **12% more** | **8% more** | **17% more** | 1% more | **4% more** |

- The host has other tenants. In the six turns, the machine's cores waited 273, 38, 85, 57, 5 and 40 s in all for the host's. The old build was late in the two most disturbed turns, so **its late verdicts show no gain of the new one**.
- Most of the added cores are in the threads of storage: 3.27 became 4.11 on Meridian, and 1.96 became 2.41 on `random`. The changelog gives about 8% for [packing](packed-copies.md) alone. We did not look for the rest, or for the cause of the added messages.
- The two copies still take more bytes than one collector of the declared fields would be sent.
- On `random`, the delays and `late` are of a sample of 4,355 verdicts. This is one seed of each workload, over loopback, at a tenth of full size or less.

## Under faults

Each run had four cores of a machine whose load average was between 45 and 190 on 32 cores. So lateness says little here. Each is a run of a suite of [the fault check](../faultcheck/README.md), which records what its clients send and get back.

| run | seed | instances | result |
| --- | --- | --- | --- |
| `crash-stored` | 583121 | 62,748 | held |
| `storm-money` | 583141 | 55,970 | held |
| `storm-posts` | 583161 | 71,801 | **failed** `verdicts-are-right` and `reasons-are-true`: 468 are [needlessly `undecided`](bugs/a-post-that-returned-left-a-gap.md) |
| `hubs` | 583181 | 353,044 | held |
| `upgrade`, from `2ac8620d` | 583201 | 50,803 | held |
| `backup` | 583241 | 147,082 | held |
| `storm-random` | 583261 | 208,246 | held |
| `storm-exact` | 583281 | 57,609 | held |
| `storm-posts` on the old build, to compare | 583161 | 76,587 | held, with no `undecided` |

The ids are those of [the list of promises](../docs/promise-checks.md), which has all that the manual promises. The first five rows are the project's five promises.

| promise | ids | judgement |
| --- | --- | --- |
| An acknowledged event is saved, and never dropped from monitoring | S1, S2, S7, S8, S15 | Held for ledgers. **Broken** for posts, in that saved events in a needless gap decide less than they could |
| `met` and `broken` are proved, and never reversed | V1 to V3, V15 | held |
| Each instance has exactly one verdict, in a durable log | V4 to V6, V10, C1, C4 | held |
| Healthy verdicts come within five epochs. Under faults none is guessed | D1, D5, D12 | Held on 40 and 16 nodes at one site, after the warm-up. In it, `random` took up to 658 ms, and 712 on the old build |
| Messages are under a tenth of forwarding | T1, T2 | Held: 2.5% and 5.5%. Meridian's bytes are 6% of a collector of all fields, and 13% of one of the declared fields |
| A fault costs only time, `undecided` is never needless, and a failover leaves no gap | S13, V7, V8, V16, K1, K17 | **broken** for writers that are not exact, and held otherwise |
| A change of rules is made once, everywhere | R1, R2, R4 | held |
| Stored instances survive crashes, and sums are right | N2, N7 | held |
| No monitor fails, tokens keep to their roles, and logs hold no secrets | L10, A1, A2, A7 | held |
| A backup restores all that came before it | B1, B10 | held |
| With exact writers, no fault changes a verdict | K16 | held |
| The open instances of the last release are taken over | N11 | held |
| Bad or full disks, power cuts, sites, Kafka, the attacks, the chores, overload, and full size | S3 to S6, S9 to S12, G1 to G9, K3 to K5, L1 to L9, D2 to D4, D18, D19, and all not named above | **not checked** |

We also ran stand-alone reproductions of earlier bugs, once each.

- These 18 pass: P1, P2, P3, P5, P6, P7, P201, P202, P203, H9, H10, H13, H101, H108, H118, H119, H120 and H201. So do both cases of H121. H120's 500 refunds all got verdicts, and under H121 an unrelated rule was at most two epochs behind.
- P4 no longer compiles, H19 could not set up its load on the busy machine, and P8 has no reproduction. Those of H110 did not start, two of them through a mistake of ours. The rest were not reached.

## What is weaker than at `dacec842`

| promise | change | said in |
| --- | --- | --- |
| G1: five epochs across sites 40 ms apart | It is now listed as not kept, since a verdict waits for a second commit | the promises and the README |
| A paused leader is replaced | after 1.2 to 3 s, and not 0.65. The page on faults still says "a second or two", and 3 s only for a full machine | the changelog |
| K20: a hole in a steady partition is a gap | Not if the partition is known to pause. That is a new assumption | the promises |
| K1: a failover leaves no gap | A request that is cut short before its first record makes all open time a gap, and so does such a 429 | the manual in part, and now the README |
| A lone bad line that is corrected leaves no gap | It now always leaves one | the manual. The changelog has no upgrade step |
| `status` counts the stored instances that wait | About a thousand of a node, and then "at least". The README had said a few thousand | the README |

Since `299ac1fe`, the README has also gained [a message that counts twice](bugs/read-again-counts-twice.md) after a lost site, which can give a false verdict.

**Documented programs.** We read the changes to the manual, the OpenAPI file and the clients, and ran no old program. No option, metric or member of an answer is gone. These have no upgrade step:

- `status` prints "Journals are kept for" where it printed "All journals are kept for", and a count can begin with "at least". The runbook quoted the first.
- A writer that relied on the manual for a corrected bad line, or that hangs up on a post, now gets gaps.
- A script that restarts machines in turn must now wait, under load, until the last one serves its own nodes again.
- `restore` no longer abandons what a later version had abandoned. The changelog says so, but not among the steps.

**Tests.** We read each changed line that had an assertion or a number, and each removed test and added mark. No sample of stored data was changed or deleted, no test is newly a known bug, and no limit of the fault check was loosened.

| test | change | did its author say so? |
| --- | --- | --- |
| `RequestBodyTest.aBodyThatNobodyHasAskedForTakesRoomOnlyForWhatHasCome` | **Deleted** by `13182fe4`, which wrote a new test over its file. It guards A6, and still passes | **no** |
| `StoredAnswersTest.allThatWaitForASilentNodeAreCounted` | A known bug's test of exactly 10,000 now takes 1,000 to 10,000. The bug left the README unfixed, and has been listed again | only that it changed |
| `HubRecoveryTest`, for H1 | The known bug is now marked as a race, beside a firm test that allows 20 epochs, and not 5 | yes |
| `PartitionTest.aVerdictWaitsForOneCommitOnly`, and a known bug's test in `LastEntryTest` | Deleted, with the serving after one commit | yes |
| `DoubtsTest.aLoneBadLineIsKnownByItsTime` | It now asks for a gap in both cases | yes |
| `WrongClocksTest`, for an idle source | 100 ms more | yes |
| `CostlyRuleTest` | 600 acknowledgements, and not 400 | yes |
| `JournalReplicaTest`, `TokenWatchTest` | Moved, and as strict | yes |
