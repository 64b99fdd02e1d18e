# Changing rules at one epoch everywhere

**The problem.** A new version must start at one epoch at every node, even one that is cut off, and be made in every partition of the
log or in none. Epochs are the ledgers' own, so nobody knows the present one, and a cut-off node runs on under the old rules.

**What made it small.** Nothing that an owner does counts until its register has it. So nodes need no vote: it is enough that the
partitions agree on an epoch that none of them has logged, and that a register refuses a record from beyond it by an owner that does not
know. That owner recovers as it would from a crash.

## Options

Only the last was built. The others fell on paper.

| option | why not |
| --- | --- |
| every node votes | one node that is down stops every change, and retiring a dead node is a reason to make one |
| one partition logs it, with a start far ahead | a partition that is cut off can log past any margin |
| survey the partitions, pick a start, prepare, commit | three rounds, and a prepare can lose the race with a record |
| **each partition names a limit and holds back what goes past it; the highest limit wins** | two rounds, and no vote is ever no |

The rules themselves travel only after the decision. So a new coordinator has nothing to finish: it ends any attempt that it finds open.
The price of two phases is that partitions which have prepared wait if partition 0 is lost just then.

## What was wrong at first

- **Retiring by the owner's own epoch.** An instance with no deadline became undecided once its owner passed the start. An owner that is
  catching up passes it before any answer is in, and a closed one never does. Now it waits until the nodes that it reads have answered
  through the epoch before the start.
- **Journals forget.** New rules may look further back than any journal has kept, hence the gap between a version's notice and its start.
  And a hub with no rules had promised never to ask anything; others now stop believing that when a change is prepared.
- **A new rule of `on start` was late:** 589 ms, because it asked only once its epoch had ended, and 5 s where no node had another epoch
  to end, because those obligations carried no wish for a mark. It now asks ahead, and with a wish.
- **An older fault came to light** in 2 of 1,000 seeds, through the longer traces. With `local` journals a lost disk took a checkpoint's
  cases with it, after other journals had forgotten the epochs behind them; the instances came out undecided. Commit 0fa5edc kept such
  cases out of checkpoints, but then one open `eventually` holds every journal for good. They now go to the verdict log (`LoggedCases`).

## Measured

`./obligo simulate --mode changing --seeds 3000`: 33,721 faults, 4,146 changes that came into force, 3.2 million verdicts, none wrong.
One seed, 2536, did not finish in its 300 s on a busy machine; it was progressing nested claims with no deadline.
`--mode changing_healthy --seeds 300`: 549 changes, every verdict on time.

Faults planted to see whether the simulator notices, with 250 seeds each:

| planted | seeds that fail |
| --- | ---: |
| retire without waiting for answers | 80 |
| do not hold back records past the limit | 9 |
| start at the notice, whatever the look-back | 1 |
| believe a hub that had no rules | 0, so it has a test of its own |

On real processes (8 nodes, 20,000 events a second, 5,000 rules, on a machine with four times more work than cores), a change in
mid-run left all 2.7 million verdicts right, and cost no monitor its lease. The worst delay in a second went from about 400 ms to 843 and
1,457 ms, and back. The rules are 1 MB of text and 59 KB as sent.

In another run (6 nodes, 500 rules) four changes were made: one while a partition's leader was paused, and one while partition 0's was
killed. That one got 503 three times and then its version, and the same answer when it was sent again. All 775,792 verdicts were right.

The pause at a change is compiling, on the monitors' threads and the register's: in a new JVM, 308 ms of CPU for the rules, 211 for their plan and 232
for the index of triggers. Doing it on another thread would remove the pause, and has not been built.

## Resending

An overloaded run had one log process send 96 MB. The code showed two likely causes. Every 700 ms an owner sent its whole window again, to all three seats, and a
recovering one was sent its docket again, serialised anew. A timer that doubles would have slowed the finding of a new hub. So the pace
stays, and the repeats are made small: an owner sends a 1 KiB probe, and it is the hub that backs off, since a new hub remembers nothing.
