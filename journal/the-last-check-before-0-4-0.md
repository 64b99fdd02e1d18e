# The last check before 0.4.0

A model that wrote none of the program ran it on 10 January 2027, in half an hour, on 16 cores of a busy machine. Two late changes came meanwhile, so it began on **f340c534**, went on with **688fed38**, and ended on **6f938efa**. That last one changes only when a source's states begin off.

**It found no lost event, and no wrong, repeated or missing verdict. Five epochs were not kept after a start.**

| check | build | outcome |
| --- | --- | --- |
| upgrades from 647c8a0b, e2d2d397, 2ac8620d and 67d68aa7 | 688fed38 | in each, 16,001 old verdicts stood, and 4,020 new ones were right |
| a backup of 67d68aa7, with open and stored instances, a state and an exact source, restored by the manual | 688fed38 | 2,004 old verdicts were the same, and 4,011 new ones were right. The old token and cursor worked |
| `./obligo demo`, from a fresh clone | 688fed38 | 1.2 million verdicts, none wrong. The console's page loaded and its counts answered, but its filled views were not looked at |
| the README's example, as written, from the tarball | f340c534 | one sale was met, and one broken |
| `./verify`, run by the CI | f340c534 | passed |

## The promises

The record was made on 688fed38 with the seed 230419, and has 93,669 verdicts. Its faults were kills, a pause, cut links and a site cut off, damaged, old, empty and full disks, wrong clocks, a restore and lost partitions. Its parts on sources and files held again on 6f938efa.
The ids are those of [the full list](../docs/promise-checks.md). *Held* means that no check of this run failed, and some cover only part of their promise. The load was light, so it says nothing of delays at full size.

| outcome | promises |
| --- | --- |
| **broken**, 2 | D1 and D2. Before any fault, a verdict took 0.7 s, on cores that were 96% busy. The demo's took up to 2.4 s in its first four seconds, on four shared cores. The checker calls D1 held, since it leaves out the first ten seconds: the 120 verdicts after them took at most 0.34 s |
| held, 160 | A1 A2 A3 A4 A5 A7 A8 A9 A12 B1 B3 B4 B6 B7 B10 B12 B13 B14 B15 C1 C2 C3 C4 C5 C6 C7 C8 C9 C11 C16 C18 C19 C20 C21 C22 C23 D5 D7 D10 D12 D19 G2 G4 G5 G7 G8 K1 K2 K8 K9 K10 K12 K15 K16 K23 K24 K26 K27 K28 K30 K31 L1 L2 L3 L5 L7 L8 L10 L11 L13 L15 L17 N1 N2 N3 N4 N5 N7 N11 N12 N13 O1 O2 O6 O7 O9 O10 O11 O13 O14 O17 O19 O21 O23 O24 O26 O28 O29 R1 R2 R3 R4 R5 R6 R7 R8 R9 R10 R11 R13 R14 R15 R16 R17 R18 R20 R21 R22 R23 S1 S2 S4 S5 S6 S7 S8 S9 S10 S11 S13 S14 S15 S18 S19 S20 S21 T7 V1 V2 V3 V4 V5 V6 V7 V8 V9 V10 V11 V12 V13 V14 V15 V16 V17 V19 V21 V22 V23 V24 V25 |
| not checked, 92 | A6 A10 A11 B2 B5 B8 B9 B11 C10 C12 C13 C14 C15 C17 D3 D4 D6 D8 D9 D11 D13 D14 D15 D16 D17 D18 D20 D21 D22 D23 G1 G3 G6 G9 K3 K4 K5 K6 K7 K11 K13 K14 K17 K18 K19 K20 K21 K22 K25 K29 L4 L6 L9 L12 L14 L16 L18 L19 N6 N8 N9 N10 O3 O4 O5 O8 O12 O15 O16 O18 O20 O22 O25 O27 O30 O31 R12 R19 S3 S12 S16 S17 S22 T1 T2 T3 T4 T5 T6 T8 V18 V20 |

After faults, verdicts waited up to 2.0 s more once all served again, on full cores. D5 allows five.

## The reproductions

| outcome | build | which |
| --- | --- | --- |
| passed | 688fed38 | W301 to W313, W315 to W317, W319, W325, W326 and H310 |
| passed | 6f938efa | W301, W311, W315, H5, H301 to H309, H311 to H313, P6, P49, P301, P310 to P312, U11 and X301 |
| failed, and passed once adapted | 688fed38 | W314 and W318: see below |
| not run here | | W320 to W324, which need a browser, and the other earlier ones |

W301 passed six times, over the three builds. A seventh try did not start, for a wrong path of ours. H5's ledger was refused with 429 after 66,900 holds, which its script allows.

- **W318 gave `undecided` where its script expects `broken`.** Since 410ab2b2, `backtest` covers less of a log that is out of order. The script's log of 39 s is 19 s out of order, so one second is covered. b7d53136 passes, and the control fails too. With a record added at each end it passes. So this is a cost of that fix, and not the repeated key.
- **W314's two scripts could not set up.** They edit a receiver that `ops/alertmanager.yml` no longer has. With its two placeholders filled in, both pass.

## Beside it, and after it

This part is by a model that wrote some of the program.

The 58 scripts of the earlier W1 to W123 ran at `8291c5f3`, and 57 passed. W116's cannot set up, nor could it at b7d53136. The later ones of earlier releases were not run. W318 is now [a known issue](bugs/backtest-trusted-the-ends-of-a-log.md#a-lone-straggler).

**The program changed once more after this check.** An attack on 6f938efa found [three more false verdicts](bugs/a-writer-that-never-got-through-left-no-gap.md#the-attack-on-that-fix) of states that begin off, and nine lines of `sources` mend them. Those had their own tests and real cases, and four fault runs without sources, but not this check.
