# One core

**The last commit with the old core, the module `monitor`, is `2ac8620d`.**

## The problem

By default Obligo refused five of its manual's thirteen recipes, could not add a node, and was minutes late with deadlines of days. Every fix was made twice, and every test of a cluster ran twice.
Twice we [waited](the-choice-of-core.md) for the new core to be nowhere worse, and the effort went into both. So this time the switch came first, and its regressions were closed afterwards.

## What became of what

| what | became of it |
| --- | --- |
| `monitor`, `Core`, `NodeCore`, `RouterThreads`, the old outlines and attribution of traffic, `Format.MONITOR_PACKETS` | deleted. Packets were never stored |
| `Budget` | a record in `backtest`, of a heap and the work of a step |
| `ProcessHeap`, `HeapShare` | they lost the charges, and eight shares that nobody read |
| seven members of `tuning`, and `core` | the deployment file has version 4, and they are dropped as a file is read |
| `Travel`, `/v1/inquiries/subformulas`, `subformulas` in a story | deleted, with an upgrade step |
| `migration`, the formats of the old checkpoints, `formerDigest`, the words "new core" in the digest | kept for ever, since stored folders need them |
| the fault check's `switch` | `upgrade`, which begins on the release that `--released` names |

## Choices

- **`--core new` is still accepted**, by one hidden option, and `--core old` is refused with the way out. The released manual told users to type it, and to break their scripts would gain them nothing.
- **An upgrade does not ask.** To refuse until a flag is given would have stopped every supervised process after an install. The process logs that it has taken its folder over for good, and the upgrade steps begin with a backup.
- **`Trouble` still throws the dice** for the settings that it no longer chooses. Otherwise every pinned seed would have other faults, and would no longer test its bug.

## What it found

A process's count of `obligations` was always 0 on the new core, since only the old one called the counter. It now counts the rows that an owner asks.

The simulator's modes named `rendezvous` force none, since no setting does. They differ from the others only in their rules.

## The checks afterwards

All ran on one machine of 32 cores, which was full throughout.

| check | commit | result |
| --- | --- | --- |
| 20,000 fresh seeds of the simulator's usual mix, from 6620000000 | `56bcd4d3` | every invariant held, over 10 million verdicts |
| the 106 reproductions of losses and wrong answers, with H201, H202, P201 and P202 | `6cb1e9d4` | 102 passed |
| W2, W19 and one of W153 among them | | cannot run, since they need the old core. [Tests](tests-that-went-with-the-old-core.md) have their cases |
| W51, with replicated journals | | **could not set up**: it took 439 s, and a sync that was to fail was never made. That suggests that the journal took no batches for minutes. Its logs were not kept, and the cause is unknown. It then passed once at `28d91ff6` on quiet cores, as did `2ac8620d` |
| 14 reproductions of H1 to H10 | `6cb1e9d4` | 13 passed. One of H5 killed nothing, but ran out of time with 99% of its holds sent |
| the other reproductions of stops, attacks and delays | | not run |

`SourceJournalTest.aPostIsKeptWhileItsStamp…` failed twice on full cores, when its replica gave up the lead during a save. We take that for the lead going back to the first seat, for which the test now waits before it begins.
`LostJournalTest.aSourceThatMayHaveLostEpochs…` failed once. A writer heard that the journal was unchecked only until its monitor led, and after that only that the control log was away. It now hears the former throughout.
[The comparison with the old core](one-core-against-the-old.md) has the timings.
