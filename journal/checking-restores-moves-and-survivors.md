# Checking restores, moves and surviving copies

A model that did not write them attacked [the restore of later rules](rules-after-a-restore.md), [the hand-over of `move`](moving-replicas.md#handing-over-first), the chain that ties a snapshot to its log, and [the reading of a surviving copy](bugs/a-surviving-copy-stranded-its-unsealed-events.md).
Everything ran on four cores, with ledgers only, at ten epochs a second or fewer. So it says nothing of heavy load, or of sources.

## What broke

| case | outcome |
| --- | --- |
| A node's close was only in the copy that outlived its site. On its new machines the node halted, and said that it had lost epochs 6 to 27 | [Fixed](bugs/a-surviving-copy-stranded-its-unsealed-events.md#a-close-that-only-the-survivor-had) |
| With an outdated `rule-history.json`, `restore` took 3 versions of 5, and gave no warning | It now always names the last version that it found. It cannot know of more |
| During a move of `c` and `log-2`, `status` said "a: this process is being moved" | Fixed. The manual also says how to call off an interrupted move |
| After a restore, an abandonment made 275 instances `undecided` that had been `met` or `broken` | [Fixed later](rules-after-a-restore.md#abandoned-rules) |

## What held

| run | result |
| --- | --- |
| Six processes began at 2ac8620d, with two machines killed in turn, and 9 snapshots. Then came a kill of all, the upgrade, and two more kills | no folder was refused |
| In that cluster, `move` was left as if killed before it wrote its file. Then one other machine restarted, the one that stood aside, and both others at once. The move was repeated and finished | ledgers waited 6.0, 0.1 and 8.4 s. A second move was refused. Of 7,914 acknowledged epochs, all that were due had one verdict, and the right one |
| One journal in 88 random rounds, to term 57: terms without entries, deposed leaders with tails, 18 wiped disks, 13 followers left behind a trimmed log | no replica refused its folder or an entry |
| A restore from one machine's folder, with later versions that add a field, read it, abandon a rule and retire a node. Ledgers sent again from before the processes started | 2,200 verdicts as before, but for those 275 |
| A stand-in's processes restarted amid 12 large epochs; or the survivor was down at `lose-site` | every trigger was `met`, and the node went on |
| The site was replaced amid those epochs; or while the survivor was down | every sealed epoch's trigger was `met`. The open epoch was left to its ledger, which the script had not expected, so it went no further |

Two longer runs of `RandomFaultsTest`, of 40 and 12 rounds, were stopped after 150 s each with no result. Forked histories of the rules, the witnesses of a close, the spare label and `JournalState` were only read.

## The proofs

All seven of [what storage must assume](what-storage-must-assume.md) show that their promise needs an assumption. Those of two bad disks, the old cluster and a backup without a majority leave nothing over.
The other four leave a loss that some design could avoid, so each is a known issue again: what a survivor could still decide, what `accept-loss` gives up, the records that `restore` does not read, and the last entry before an upgrade.
The argument about `curl` did not hold, since it can read a list of revocations. `LostSiteTest`'s changed test of a lost close demands more than before, and `two-bad-disks` only has a new name.

## A test that asked inside a gap

`LostSiteTest.theRestTrimAndRestartAndTheSitesSuccessorsGoOnAfterAGap` failed once on a busy machine. The gap of `a` had ended at epoch 117 and that of `b` at 128, and the test wanted `broken` for a trigger at 122 that reads `b`. Only `undecided` is right there. It now asks after both gaps, and demands the same.

## The late start of `site-lost`

[That run](rare-faults-of-storage.md#fault-runs-after-the-later-fixes) was late for 17 verdicts. Its logs show that seat 1 first won all three partitions and the control log, and that all four handed their leads back within 1.2 s of each other, about as the load began, on full cores.
[Earlier commits](earlier-fault-runs.md) took 5.7 to 11.6 s in such starts. The fixes add no wait there for a replicated journal, so nothing points to them. No run compared the two builds, and the failure stands under [P8](bugs/p8-five-epochs.md).
