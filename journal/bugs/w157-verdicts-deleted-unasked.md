# W157: one clock that leapt deleted fresh verdicts, and so did the default

Found by a model that tested the operator's tools at e2d2d397.

**How it showed.** With `verdict_retention_days` of 7, one process's clock was eight days ahead for some seconds. Reads then lacked 31,879 of 40,000 verdicts. Apart from that, a new cluster deleted its oldest verdicts at half of the disk, though nobody had asked it to.

**Cause.** Age went by the machine's own clock. The default was the choice of [P54](p54-the-log-filled-its-disk.md).

**Fix.** `VerdictExpiry` takes the earlier of the process's time and the one that most of its peers have reached, and lets nothing expire until it has heard a peer. The agreed time alone would not do: files are dated by the machine's clock, so a slow one would make them all seem old. The default now keeps everything.

A slow clock [did the same](a-slow-clock-deleted-verdicts-and-lost-pages.md).

**Tests.** `VerdictExpiryTest`, `DeploymentFileTest.soDoesANewCluster`.

**Cost.** A cluster with no retention stops when its disks are full.
