# Long absences

A node and both its replicas may be away for ten minutes under load. The others' heaps should stay bounded, verdicts that do not need
the node should stay within 5 epochs, and afterwards everything should catch up at three times the live rate. The shelf was built for
this, and had run only in the simulator.

All runs are `tools/long-run --away`, with `meridian`, 12 nodes, 40,000 events a second and 5,000 rules. `s00` settles about 60% of the
payments. Other work kept the 32-core machine at a load of 50 to 180, and a cluster with no fault once had delays of 3 s. So the
figures for delay are weak evidence, and should be taken again on quiet machines.

## Ten minutes, before and after

| | 37c1892 | 56c4c4b |
| --- | --- | --- |
| verdicts | none wrong when we stopped it | 84,256,231, none wrong |
| live heap of the busiest region, after 4 and 9 minutes (about 55 MiB when healthy) | 289, 262 MiB | 159, 180 MiB |
| of a log process (about 28) | 136, 239 MiB | 62, 104 MiB |
| `./obligo status` | named `s00` and its rules, but two regions did not answer | all answered: 22.3 million instances of 3,200 rules wait on `s00` |
| catching up | **not after 130 s**: the busiest region stood still | 23 s from the restart, 27 times the live rate |
| independent verdicts during the absence | not reported | worst delay of each 3 s: median 383 ms, and at most 511 ms in 185 of 200 |
| while catching up | | **up to 2.0 s**, for about 10 s |

Six of those 200 steps were over a second, the worst 7.9 s. They fell at the two moments when we started another cluster on the same
machine. The first cost two elections. Resident memory peaked at 2.6 GiB at `s00`, and 1.7 GiB at the busiest region.

Part of the regions' gain is from other changes between those commits, which made cases smaller.

## What was wrong

- **Asking for the status stopped the catch-up.** It walked every shelved instance, on the monitor's thread, and took over a second.
  A process asked its own busy monitor every second, to see whether to refuse ingest. Now the shelf keeps its counts as entries come and
  go, and the lag is a field.
- **One open entry held its whole page**, at the owner and at three replicas of the log. At full size nearly every page has one payment
  for any given settler, so by arithmetic ten minutes would pin 600 million entries, 10 GB or more. Old pages are now folded to their open
  entries, and a snapshot copies those bytes.
- **A new monitor recovered its oldest pages first.** In a 90 s rehearsal, elections during the absence held independent verdicts up
  for 38 s. With the newest first, elections in later runs cost 12.8 s and 7.9 s.

Three more came from reading, and have no measurement of their own. A live owner stopped starting instances when a returning settler
had a backlog of its obligations. Each checkpoint progressed every overdue case. And a case with a deadline of an hour was not overdue
for an hour, so it could not be shelved; now it is late as soon as its node has failed to take it on.

## The delay while catching up

The log takes an owner's records in order, so new verdicts wait behind old ones. We guessed that the shelf emptied too fast, and paced
it (8a4f61d). With `s00` away for 200 s:

| | unpaced (bd240ae) | paced |
| --- | --- | --- |
| catching up | 22 s, 10.2 times | 42 s, 5.8 times |
| worst independent delay meanwhile | 1.5 s | 4.1 s |

The guess was wrong, so we took it out. The paced shelf did empty with no delay over 383 ms. But the spike had come before that, while the
settler raced through its own backlog and answered all the cases that had stayed in memory.

The reverse, at that commit, with the busiest region away for 120 s: 22,150,353 verdicts and none wrong, caught up in 20 s (7.1 times),
and independent verdicts up to 2.4 s late meanwhile.

## What is left

- **Independent verdicts miss 5 epochs while a node catches up.** There is speed to spare. We would try holding the returning node to
  about six times the rate at which the others' epochs advance, which would not slow an unpaced replay.
- **Heaps are not flat.** Cases in memory are capped, but the log grew by 0.14 MiB a second, about 25 bytes for each waiting event. The
  only bound is that an owner refuses ingest at 30 million shelved events.
- With two nodes away, a case that waits for both is shelved under one. If the other returns first and could decide it, it still waits.
