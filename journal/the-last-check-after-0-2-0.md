# The last check after 0.2.0

It ran on a build of **03ae19af**, on 9 January 2027, by a model that wrote none of the program. Only the [hurried runs](#hurried-runs) are of an earlier commit. Each other run had a fresh seed of its own, and all but `calm-timed` had `--crowded`.
Three small fixes came after it: of rotated files in `backtest`, of tokens in a second restore, and of a source's failover where two of its seats share a site.
**The cores were not idle:** another build and its tests could use all 32 of the machine's. So lateness here says little.

**16 of 22 runs of the fault check held, and 6 failed.** They had 3,390,777 instances. One failed because a process did not start again, and the others by lateness.
The check found no lost event, and no wrong, early, reversed, repeated or missing verdict. `amnesia` ended before its nodes closed, so it cannot rule out a missing one.

## Runs that failed

The names are those of [the fault check's](../faultcheck/README.md) suites. `calm-timed` is `--scenario calm --timed --nodes 5 --rate 400`.

| run | seed | cores | instances | what failed |
| --- | --- | --- | --- | --- |
| `amnesia` | 84479 | 4 | 707,014 | `recovers`, `no-process-dies`: see below |
| `crash-routers` | 950003 | 4 | 555,738 | After all processes were killed, 25,849 verdicts waited up to 7.2 s in a healthy spell, with the cores 97% busy. All came before it ended |
| `site-lost` | 5030 | 4 | 49,101 | At the cold start, before any fault, 194 verdicts took up to 7.4 s, on full cores |
| `calm-timed` | 306235 | 8 | 8,751 | 52 verdicts of the first 3 s missed five epochs. They took up to 0.96 s, with the cores 95% busy |
| `site-calm` | 740285 | 12 | 8,728 | 6 verdicts of the first 8 s took up to 0.64 s, with the cores 89% busy. The trial of torn files below ran on some of them |
| `site-cut-spanning` | 433615 | 12 | 37,892 | 7 verdicts that needed nothing of the site that was cut off took up to 0.56 s. The last came 17 s after the cut |

The three timed runs need idle cores. They began while other work took about half of the machine, and it did not become idle in time for another try.

### A torn `owner` file stops a process from starting

In `amnesia`, the file `owner` of one of the log's processes was cut at byte 30 of 197, which is just after its first line. The process ended with status 2, and said that its folder
"is from a build of Obligo whose formats had no versions". That cause is false. The message also advises moving the folder away, which was not tried. The other two replicas went on.
[The manual](../docs/faults.md) says that a replica with a damaged disk catches up.

It repeated twice on a single process whose `owner` was cut to 30 bytes. With the file whole, or cut to 10, 29, 31 or 70 bytes, the process ran.
`Format.requireVersions` refuses an empty list of formats, and `FolderClaimTest` expects that refusal. It is [a known issue](bugs/torn-label.md).

## Runs that held

Each had four cores. `pause-posts` is `--scenario pause --sources http --nodes 5 --rate 400 --lean`.

| run | seed | instances |
| --- | --- | --- |
| `backup` | 641780 | 154,860 |
| `closing` | 446033 | 77,275 |
| `crash-keyed` | 414233 | 105,984 |
| `crash-posts` | 432346 | 114,777 |
| `crash-stored` | 487011 | 54,373 |
| `disk` | 799291 | 523,768 |
| `first-epoch` | 662207 | 25,590 |
| `kafka-cut` | 405623 | 98,923 |
| `kafka` | 647204 | 97,173 |
| `loss` | 636180 | 220,003 |
| `move` | 462246 | 48,803 |
| `pause-posts` | 79891 | 57,895 |
| `replace` | 680961 | 273,685 |
| `return` | 24506 | 57,012 |
| `revoke` | 152141 | 65,032 |
| `switch` | 699401 | 48,400 |

## Hurried runs

These ten ran on **790a4ecc**, with the seed 432954 and four cores each, and had 4,157,867 instances.
Nine held: `amend`, `amnesia`, `crash`, `datagrams`, `depose`, `disk`, `hubs`, `partition`, `relapse`.

**`full` failed** `others-keep-coming` and `back-in-time`: 117 verdicts took up to 5.3 s, where 5 are allowed, when the disk of a leader of the log filled. That process had restarted 12 s before, and had just taken the lead back.
Its successor led 0.2 s after it handed over, so the election was not the delay. The cause was not found. The cores were 87 and 88% busy in the spells on either side.

## Other checks

All but H1 and `meridian-days` shared eight cores, five at a time.

| check | outcome |
| --- | --- |
| `faultcheck/chores` | all 12 held |
| upgrades from 647c8a0b and from e2d2d397 | in each, 16,001 old verdicts stood, and 4,020 new ones were right |
| `./obligo demo`, from a fresh clone | it built, served the console, gave over 550,000 verdicts with none wrong, and stopped on an interrupt. Verdicts took up to 17 s |
| the README's example, from that clone | the first sale was `met`, and the second `broken` |
| the reproductions of H1, W52, W101 to W117, W121 to W126, W131 to W136, W141, W142, W151 to W159, X1 to X7, X101 and X102 | all 68 passed |
| `meridian-days`, on eight cores | 11,078,649 open instances, and **12,158,047 verdicts right, none wrong and none missing**, in 351 s. The worst delay was 245 ms in the calm, and 1.2 s after a kill. The owner used at most 1,168 MiB until the kills |

The `place` commands of W52 and W121 were given `--journal replicated`, since the default has changed. Four scripts of W141, W142 and W153 at first could not import their library from the checkout's location,
and were started again with it in place. `meridian-days` had the command of [the benchmarks](../docs/benchmarks.md#deadlines-of-days), with `--holds 10000000`. No larger run was tried.

## What did not run

- Of `faults`: `partition`, `relapse`, `full`, `datagrams`, `amend`, `crash`, `hubs`, `depose`, `pause`, `flap`, `storm`, `absence`, `takeover`, `overload`, `loss-gap`, `loss-blackout` and `quick`.
- Every attack but `first-epoch`, the other 26 hurried runs, and every run of the other suites that is not named above.
- The reproductions that are not named above, among them H5. W160 has no script.
- `./verify`, the benchmarks of traffic, the full size, a power loss and separate machines.

## The promises

The ids are those of [the promises](../docs/promise-checks.md). "Held" means only that these records tested the promise and show no breach. It takes back none of the [known issues](../README.md#known-issues).

| outcome | promises | by |
| --- | --- | --- |
| **broken** | D12 | `amnesia`: a process with a torn disk did not come back by itself |
| **broken** | D1, D2, D14, G1, G2 | the timed runs, on cores that were not idle |
| **broken** | D5, V9 | `crash-routers` and `site-lost`, on full cores |
| **broken** at 790a4ecc | D6, D7 | `full-hurried`. No run of 03ae19af failed those checks, but `full` and `takeover` did not run |
| held | S1, S2, S4, S5, S7, S8, S13 to S15, V1 to V8, V10, V13, V15, V16, D10, C1, C4, C8, L10, A1, A2, O1, O9 | every run of the fault check that tests them |
| held | R1, R2, R4 to R8 | the runs with changing rules |
| held | C2, B1, B10, G4, O3, O18, A3, A4 | `backup`, `site-lost`, `replace`, `return`, `move`, `revoke` |
| held | K1, K3, K5, K8, K10 | the runs with sources, none of which has a late event or a restore |
| held | N2, N11 | `crash-stored`, `switch` |
| held | C9, R12, T6, A5, O2, O6, O11, O13, O14, V19 | the chores |
| held in part | V11, V14, C5, R3, R9, A7, B7, O25, N1, N5, N6, G3 | in order: the tunings of `crash-routers`; with `--no-past`; the command alone; no rivals; short look-backs; logs alone; data folders alone; the README alone; the runs on the new core; `meridian-days` for N5 and N6; a cut of 30 s |
| held in a reproduction's one case | S18, V24, C18, R11, R15, L14, A6, O8, O19, O23, O24, B4, B5, K4, K6, K11, K15 | the reproductions above |
| not checked | S3, S6, S9 to S12, S16, S17, V12, V17, V18, V20 to V23, D3, D4, D8, D9, D11, D13, D15 to D17, T1 to T5, T7 | S9 to S11 and D9 held in the hurried runs of 790a4ecc |
| not checked | C3, C6, C7, C10 to C17, C19, C20, R10, R13, R14, R16, R17, L1 to L9, L11 to L13, L15, A8, A9 |  |
| not checked | O4, O5, O7, O10, O12, O15 to O17, O20 to O22, O26, O27, B2, B3, B6, B8, B9, B11, B12, G5 to G8, K2, K7, K9, K12 to K14, N3, N4, N7 to N10, N12 |  |
