# The last check

All of it ran on a build of **ef82f780**, on 8 January 2027, by a model that wrote none of the program. Each run had a fresh seed, `--crowded`, and four cores of its own.
Six ran at a time on one disk. None was repeated, except for the attacks below. The upgrade, the chores and four reproductions in virtual time shared their cores with the judging of records.

**55 of 64 runs of the fault check held, and 9 failed.** They had 14,378,807 instances.
No event was lost, no process died, and no verdict was wrong, early, reversed, repeated or missing. `storm` and `quick` cannot rule out a stuck verdict. Seven failed by lateness, and two by a defect of the check.

## Runs that failed

| core | run | seed | instances | what failed |
| --- | --- | --- | --- | --- |
| new | `crash --loans 30` | 736364 | 526,009 | D5, V9 (H1). After all processes were killed, 20,129 verdicts waited up to 8.1 s in a healthy spell, on full cores. All came before it ended |
| default | `crash` | 554798 | 470,810 | C5 (P8). At the cold start, on full cores, `obligo verdicts` was 5.3 s behind the other subscribers with 221 verdicts |
| default | `storm` | 298165 | 499,665 | D5, V9, C8 (H1). 114,319 verdicts were late on full cores, the last 16 s after all was healthy, and one subscriber fell 11 s behind. The backlog was draining steadily, but the nodes closed a second before its end |
| default | `site-calm` | 471301 | 10,716 | G1, D2 (P8). 3,945 verdicts missed five epochs, by up to 3.2 s at the cold start and 0.7 s later. Its 18 processes kept the cores 85 to 100% busy |
| default | `calm-timed` | 195376 | 8,918 | D2 (P8). 332 verdicts of the first 9 s took up to 1.1 s, on full cores |
| default | `quick` | 665081 | 1,300,950 | D5 to D7, V9 (P8, H1). Its bursts kept the cores full throughout. 26,244 verdicts took over 5 s during a single fault, and 227,490 came up to 22 s after all was healthy. The nodes closed 2 s before the backlog's end |
| default | `site-cut-spanning` | 423265 | 39,046 | G2, G3 (P8). 16 verdicts took up to 0.56 s |
| default | `first-epoch` | 56083 | 25,054 | the check's own filter: see below |
| default | `leap` | 96186 | 257,135 | the same |

The attacks' own subscribers filtered on a rule that did not exist yet, which now rightly gets 400. Two attacks failed for that alone. Six more were stopped unjudged, five of them while waiting for those subscribers:
`restore`, `huge-epochs`, `huge-texts`, `silent-ledger`, `long-deadlines` and `hot-key`. That name was taken out of the filter, and those eight were queued again with the same seeds. All other rows of attacks are from after that.

## Runs that held

The names are those of the fault check's suites. `calm-timed` is `--scenario calm --timed --nodes 5 --rate 400`.

| core | run | seed | instances |
| --- | --- | --- | --- |
| default | `absence` | 614839 | 176,934 |
| default | `amend` | 437195 | 886,979 |
| default | `amnesia` | 836357 | 486,282 |
| default | `backup` | 760586 | 142,106 |
| default | `busy-restart` | 532227 | 48,381 |
| default | `change-after-burst` | 932780 | 109,470 |
| default | `closing` | 561632 | 85,929 |
| default | `crash-posts` | 181231 | 101,265 |
| default | `cut-source` | 569916 | 16,054 |
| default | `datagrams` | 500129 | 423,048 |
| default | `deep-nesting` | 822306 | 37,401 |
| default | `dense-windows` | 41889 | 65,917 |
| default | `depose` | 803188 | 260,759 |
| default | `disk` | 714015 | 462,754 |
| default | `first-epoch` | 56083 | 24,496 |
| default | `flap` | 63314 | 255,006 |
| default | `full` | 797897 | 162,110 |
| default | `hot-key` | 542655 | 234,893 |
| default | `hubs` | 641989 | 339,529 |
| default | `huge-epochs` | 717033 | 641,293 |
| default | `huge-texts` | 475685 | 31,363 |
| default | `jabs-random` | 486153 | 181,354 |
| default | `kafka` | 946928 | 71,010 |
| default | `leap` | 96186 | 256,952 |
| default | `links` | 267824 | 241,759 |
| default | `log-outage` | 141675 | 199,131 |
| default | `long-deadlines` | 271513 | 789,726 |
| default | `loss` | 277175 | 207,635 |
| default | `loss-blackout` | 642389 | 86,459 |
| default | `loss-gap` | 608418 | 72,989 |
| default | `lulls-random` | 7019 | 146,088 |
| default | `move` | 452525 | 45,976 |
| default | `odd-keys` | 694891 | 159,805 |
| default | `overload` | 565810 | 85,801 |
| default | `partition` | 505325 | 547,515 |
| default | `pause` | 209832 | 291,659 |
| default | `relapse` | 275245 | 796,045 |
| default | `replace` | 69442 | 254,736 |
| default | `replace-running` | 4230 | 67,421 |
| default | `restore` | 580667 | 49,921 |
| default | `restore-log` | 458300 | 62,594 |
| default | `restore-log-closed` | 939917 | 39,854 |
| default | `restore-log-rules` | 257260 | 70,826 |
| default | `restore-partition` | 831177 | 168,344 |
| default | `return` | 502944 | 53,790 |
| default | `revoke` | 294974 | 57,857 |
| default | `rotate` | 854225 | 55,362 |
| default | `silent-ledger` | 908139 | 639,161 |
| default | `site-lost` | 900492 | 47,785 |
| default | `strangers` | 760326 | 32,553 |
| default | `takeover` | 874234 | 205,197 |
| new | `crash-money` | 391235 | 87,720 |
| new | `growth` | 175239 | 72,706 |
| new | `site-cut-spanning` | 96209 | 38,879 |
| new | `site-lost` | 728109 | 63,925 |

All 11 chores held. So did the upgrade from 647c8a0b: 16,001 old verdicts stood, and 4,020 new ones were right.

## Reproductions of known bugs

| outcome | bugs |
| --- | --- |
| pass | W1, W2, W3, W4, W5, W6, W11, W12, W13, W14, W15, W16, W17, W19, W39, W46, W51, W52, W53, W54, W56, W57, W59, H66, P4 |
| **do not pass** | none |
| not run on this commit; **showed** at 3d28c443 | U11, H65, P6 |
| not run on this commit; passed at 3d28c443 | P1, P22 |
| not run on this commit; passed at 873537e8 | H9, H10, H13, H18, X1, X2, X3, X4, X5, X6, X7, P5 |
| not run on this commit; could not set up at 6b398e8e | W7, W8, W9, W10. They put the log back alone, which now halts it. The scenarios `restore-log` and `restore-partition` check that |
| **not run** | H1, H2, H3, H4, H5, H6, H7, H8, H11, H12, H14, H15, H16, H17, H19, P2, P3, P7, P9, P49 |

The six Java programs needed three imports, since classes have moved. Those of W14 and P1 needed one more argument. Nothing else in them was changed.

## What did not fit

- Scenarios with no run on the default core: none. `growth` needs the new core.
- These runs of the suite: `log-outage-local`, `far-sites`, `storm-routers`, `storm-halts`, `jabs-routers`, `jabs-far-sites`, `partition-routers`, `crash-routers`, `amend-rivals`, `pause-counts`, `storm-random`, `loss-gap-counts`, `closing-counts`, `loss-random`, `site-cut`, `site-lost-spanning`, `storm-money`, `storm-posts`, `disk-posts`, and all 36 of `hurried`.
- On the new core, all that is not listed above, and so every attack and every reproduction.
- A power loss, separate machines, the full size and the promises of traffic. A [promise](../docs/promise-checks.md) whose check is a Java test or the simulator was not checked here.

## Open bugs

These lines of the README's known issues have no test marked `@KnownBug`: U2, P56, "live change" and "full size". Every marked test has a line.
The marks were read, and their tests were not run. A marked test that passes does not fail the build.

[Earlier runs](checking-sums-sources-and-growth.md) traced the lateness. A trial of the queue at 692c5465, on shared cores, also failed `calm-timed` (seed 317639), with 276 late verdicts.
