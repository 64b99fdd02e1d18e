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

That pause was compiling, on the monitors' threads and the register's: in a new JVM, 308 ms of CPU for the rules, 211 for their plan and 232
for the index of triggers.

## Compiling ahead

| option | verdict |
| --- | --- |
| hold a version's message back until another thread has compiled it | not built. Owners would learn it at different times, and a letter waits until its reader knows its writer's newest version. On an idle cluster they would also pass the notice, and lose their leases |
| **learn it at once, compile it when first needed, and have a spare thread need it first** | kept. No message and no state was added, and a spare thread that is late costs only the old pause |
| send and parse only what changed | kept too. One new rule among 5,000 is 144 bytes rather than 59 KB, and about 50 ms rather than 500 |
| reuse the plan and the index of triggers as well | not built: the second time in a JVM they take 40 ms each, and their numbering runs through all rules |

A register can no longer refuse rules that do not compile, so the proposer applies its own patch and compares before it proposes.
Settlers keep their history if the new plan needs the same, and open cases are woken only if some rule has no deadline.

Runs of `tools/operator-cost DIR --nodes 40 --rate 200000 --rules 5000 --seconds 30 --change ...`, with 43 processes on a quiet machine of 32 cores. No verdict was
wrong. With no change, three runs had a byte share of 5.01%, a p99 of 286 to 288 ms and a worst delay of 399 to 410 ([cost-of-watching.md](cost-of-watching.md)).

| commit | change | byte / message / total / lean, % | p99, ms | worst, ms | cores, at most |
| --- | --- | --- | --- | --- | --- |
| `b89946d` | 4 rules, and later 4,500 rewritten | 5.85 / 1.56 / 110.9 / 12.5 | 531, 388, 595 | about 575 in each run at the first; 1,097, 772 and 1,227 at the second | |
| `8727d60` | 4 rules | 5.04 / 1.49 / 109.9 / 10.8 | 291, 289, 305 | 402, 399, 442 | 15, 18, 19 |
| `8727d60` | a group gains a member: 4,500 rules | 5.05 / 1.50 / 109.9 / 10.8 | 339, 302, 335 | 568, 474, 479 | 28, 28, 29 |

**Another thread was not enough.** At `b89946d` the delay no longer rose at the start epoch, but did five seconds before it. Four rules cost a process
130 ms on that thread and 480 with the JIT compiler's, and all 43 spent it in the same moment. Each now waits a random time of up to 2.5 s first.

- **A few rules stay within a twentieth in two runs of three.** The third had 305 and 442 ms, its worst six seconds after the start; its cores waited 60 s for the host's, against 4 and 9.
- **Changing nearly all does not:** the worst delay rose by 18 to 41%, and in one run 181 verdicts took over 500 ms. Parsing in 43 processes takes all of this machine.
  Putting a group's new members into the compiled rules, rather than parsing them again, would remove most of that, and is not built.
- The two large changes differ, so their rows do not compare: the first rewrote every rule's text, which presumably is also its byte share.

## Adding events

Journals hold events by number and by layout, and a replica may take over before any of its monitors has heard of a version.

| question | answer | rather than |
| --- | --- | --- |
| how does a replica read an event that it has no declaration for? | added types are stored with their own lengths. A monitor passes over them until it knows | logging declarations in every journal, and in its snapshots |
| how does ingest tell a new type from a wrong one? | it asks partition 0, and says 503 until that answers | 400 from a node that has not heard yet, on which a ledger would give up |
| what of ledgers that know fewer types? | numbers are only ever added, so any earlier schema's fingerprint is taken | restarting them all |
| what if undeclared types are let through? | the change is refused, and that setting is now fixed at birth | letting a cut-off node save the new event as payload, which a rule would then report missing |

`./obligo simulate --mode declaring --seed 61000 --seeds 300`: 3,353 faults, 440 changes, 303,828 verdicts, none wrong. The simulator has no ingest and no
disks, so those rest on two tests with real servers.

## Resending

An overloaded run had one log process send 96 MB. The code showed two likely causes. Every 700 ms an owner sent its whole window again, to all three seats, and a
recovering one was sent its docket again, serialised anew. A timer that doubles would have slowed the finding of a new hub. So the pace
stays, and the repeats are made small: an owner sends a 1 KiB probe, and it is the hub that backs off, since a new hub remembers nothing.

## Open: a change just as the ledgers begin

`./obligo simulate --seed -8311724 --mode changing_healthy` fails: a right verdict comes after 569 ms. It was one of 600 fresh seeds of that mode. The
change is made 7 ms after the cluster's first epoch has ended, and the version starts at epoch 1. Our reading, which we have not traced: no record has
reached the log yet, so the partitions count as idle and ask for no margin, and the new rule of `on epoch` must place its standing orders after its first
epoch is over. A few epochs' margin on an idle cluster should mend it, but then a change there would no longer start with the next epoch. Not tried.
