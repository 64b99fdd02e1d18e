# Workloads that it was not tuned for

**Problem.** Nearly every figure so far came from Meridian, whose keys are random uuids, whose deadlines are three seconds, and whose
rules ask the same few things. So four other businesses were written from the contract alone, before looking at the monitor's code:
`tools/businesses/generate {shop,exchange,telecom,scheduler}`. They have 14 to 36 nodes, 50,000 to 70,000 events a second in all,
650 to 1,370 rules, and 43 to 53 central bytes an event. That is about half Meridian's rate for each node, except in `exchange`.

`./obligo simulate --folder` was added to measure them (`c960bdf`). All shares here are with local journals, and from it unless
it says otherwise. One run each, of 16 s after the warm-up.

## Verdicts

None was wrong. The contract's reference evaluator agreed on all 32,403 instances of the four at a fiftieth of the traffic and a tenth of
the rules. It could not finish with deadlines of hours, so in three of them those were cut to 130 to 230 epochs. At full size, real processes and
`backtest` gave the same 4.7 million verdicts, and the oracle agreed with every sample, of some hundreds to 4,000 a run.

## Bytes

| byte share | `shop` | `exchange` | `telecom` | `scheduler` |
| --- | --- | --- | --- | --- |
| as found | 14.8% | 7.5% | 15.0% | 19.8% |
| whole keys as steps, answers by rank (`d854201`, measured at `436858f`) | 11.5% | 6.7% | 14.3% | 16.9% |
| abridgements, sorted keys, withdrawals in bulk (`1dc350b`) | 9.9% | 6.2% | 13.9% | 16.0% |
| the glossary (`159d608`), and pools only where they pay (`8db8e28`) | 9.9% | 6.1% | 12.5% | 11.0% |
| fingerprints sized by what stays unanswered (`e053bdc`) | 9.9% | 5.9% | 12.4% | 10.9% |
| the same with `--traffic 2` | 7.8% | 5.1% | 9.1% | 8.8% |

[The results](results.md#other-businesses) have all four shares. The causes were found by running each family of rules alone
(`--only`), and by counting bits in the codecs.

- **One event was sighted once for each class of deadline.** Rules that waited a minute, an hour and for ever for one shipment made
  three probes, and each mix of them made a group with its own header. Now a probe stays home if another covers it. A planted
  bug, which covered by window alone, gave wrong verdicts in 7 of 400 seeds.
- **Serial ids do not come in order.** Parcels are numbered when paid for and shipped when packed. Sorting each group took a tracking
  code from 13.9 bits to 9.7.
- **Long deadlines need withdrawals**, at 6 bits each: 337 kB of `shop`'s 20 s. Held for 48 epochs they lie close together, and took 78 kB of 16 s.
- **A state's key went whole every time.** One rule on a state with a 45-character key cost 5.9% alone, and 2.5% with the glossary.
- **Pools opened where they lost**: `scheduler` cost 16.9%, and 12.0% with `--pooling NEVER`. See [keys at a group](keys-at-a-group.md).
- **Fingerprints were sized for the deadline**, as if none would ever be answered. I expected a point from this, and got 0.1 to 0.2.

Meridian itself bends little (16 nodes, 60,000 events a second, 3,000 rules, at `7264a55`; the folders were edited by a throwaway script):

| changed | byte | message | total | lean |
| --- | --- | --- | --- | --- |
| nothing | 5.4% | 1.40% | 8.9% | 11.5% |
| random text ids | 5.4% | 1.41% | 8.8% | 12.6% |
| deadlines up to 30,000 times as long | 6.9% | 1.36% | 10.3% | 14.8% |
| a random test of the amount in every atom | 7.3% | 1.37% | 10.7% | 15.6% |
| int ids that repeat, 5% of them among a hundred | 8.2% | 1.41% | 16.3% | 28.1% |
| both of the last two | 11.9% | 1.35% | 19.7% | 40.4% |

Repeated ids break a hundred times as many instances, and it is their evidence that costs.

## What stays dear

- **Thin flows.** In `telecom` every switch asks every other about a handful of calls a letter. Packets are about 4 points and digests 1.
  Sending all direct (`--no-relay`) saved a point of bytes and raised the message share from 5.2% to 6.9%. Letting answers wait for their sender's
  next turn would save about a point by arithmetic, and move the p99 delay from 320 to 410 ms. Neither was taken.
- **The message share** is over 2% in three of the four. Packets go by the number of pairs that talk, not by the events.
- **A state at a group, keyed by the trigger**, asks every member, with whole keys, and cannot be pooled. With all of `scheduler`'s
  7,000 tasks a second at 32 workers, that is 224,000 obligations a second; its run timed out before it reported. Fingerprints for states need an index of every key by its hash, and were not built.
- **Hot keys under long windows** cost the square of their rate. A local count over an hour took 217 ms a second at the busiest gateway, and
  31 once the triggers of one epoch shared it. Comparing each tick of a hot symbol with every open order's size still takes 171. `always[0,100] (tick implies
  once[0,5] trade)` for every trade got through 10 s of trace in 70 s: it **cannot keep up**, since each open instance is judged anew in each epoch.
- **Absence with a deadline of hours** keeps every trigger in memory until then.

`check --plan` already marked groups as costly. It now marks the last too, and has a note for hot keys, since a rule's form cannot tell whether they are hot.

## Real processes

The first `replay --pace --report` of `exchange` said 13.8% where the simulator said 6.7%. It was counting the start and the close, which
leaves 208,000 instances undecided, each with its evidence. The report now has the steady part as well. At `e053bdc` that matched the simulator for `exchange`, and for the
others it was 0.6 to 2.4 points higher. One machine has one hub, not four, and real links have handshakes; how much is due to which was not found out.

**The delay** was first taken on a machine whose 32 cores had a load of 66 to 570 from other work. There `shop` missed the promise in all three runs
(max 1,773, 5,560 and 1,750 ms), and we guessed that the load was to blame. On a quiet machine the delays are gone. `tools/businesses/Timed.java` plays a folder
in real time, and has the oracle check and time a random sample of what one subscriber gets. One run each, at `0ac0ee1`, with no node marked busy:

| | verdicts | sampled, none wrong | steady p50 / p99 / p99.9 / max, ms | late in the warm-up | max there, ms |
| --- | --- | --- | --- | --- | --- |
| `shop` | 779,503 | 88,431 | 86 / 254 / 337 / 386 | 38 of 8,671 | 866 |
| `exchange` | 1,627,875 | 100,000 | 235 / 371 / 399 / 404 | 211 of 20,619 | 725 |
| `telecom` | 646,759 | 100,000 | 82 / 293 / 349 / 388 | 60 of 15,208 | 819 |
| `scheduler` | 1,087,686 | 100,000 | 144 / 353 / 384 / 402 | 0 of 11,444 | |

The slowest of a warm-up became decidable in epoch 0 or 1; a cluster with no busy node does not rehearse. A sample can miss a rare late verdict, and cannot show a missing one.

**Over a longer run the bytes agree with the simulator's.** Here are 60 s of the same trace in both, at `0ac0ee1`:

| | run | byte | message | total | lean | steady p99 / max, ms | sampled, none wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `shop` | real | 9.8% | 2.15% | 14.2% | 58.0% | 241 / 473 | 34,820 |
| | simulator | 10.2% | 3.02% | 16.7% | 60.6% | | 4,100 |
| `scheduler` | real | 12.2% | 2.23% | 16.1% | 53.4% | 352 / 423 | 26,846 |
| | simulator | 12.1% | 2.76% | 17.5% | 53.0% | | 4,086 |

Both gave the same number of met and broken verdicts together. The real byte shares over 20 s were 11.0% and 13.8%. That fits links that are still
shaking hands early in a run, but the businesses are also still filling up then, and the two causes were not told apart.
