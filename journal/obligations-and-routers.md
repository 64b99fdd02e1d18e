# Obligations, routers and settlers

This describes the engine as it was at 731214a. [A rendezvous that answers](a-rendezvous-that-answers.md), [routers on threads](routers-on-threads.md) and
[recovering from overload](recovering-from-overload.md) take up what it left.

## The problem

The first engine (last at e7836e7) was shaped by Meridian, where a rule names the one node to ask. On irregular workloads it asked every member of a
group, or sent whole keys to a hub. In the simulator at full size, `parcels` and `random` cost 625 and 577 bytes an event in their first second.
`parcels` and `ads` ran out of 28 GiB, and `random` was stopped after 8 minutes. It also asked again whenever it was late, which made it later (see [finite-capacity.md](finite-capacity.md)).

## Options

The hard case is a key that any of 400 nodes may have. Only the last design was built. The others were costed on paper.

| design | why not |
| --- | --- |
| the rendezvous is the settler: members send it whole keys and tested fields | about 19 bytes for each fed event on `ads`, whether or not anybody asks |
| both sides send fingerprints, and the hub checks sums of the whole digests afterwards | more round trips, and one false match holds up unrelated owners |
| digests keyed for each owner, so that they can be shorter | 8 more bytes for each matched pair, and nothing can be shared between owners |
| **the router asks on the owner's behalf** | chosen |

In the chosen design a feed of short fingerprints only tells the router whom it need not ask. The member's own answer is what counts, so a false fit costs
one needless ask. The same protocol then serves owner to settler, owner to router and router to settler. [journal/mechanisms/default-core.md](mechanisms/default-core.md) describes it.

Asks carry atoms by default, since the rules of one event share them. A subformula travels whole [where that is measured to be cheaper](travelling-subformulas.md).
Both paths are in the code, and the tuning `subformulas` forces either.

## What it costs

All figures are from the simulator with unlimited processors: 400 nodes, 2 million events a second, 5,000 rules, 80 epochs, seed 2 (`meridian`: 4 s, seed 12).
Tuning was done on seed 1. The new engine was measured just before a8261ee; the fixes since have not been measured. Every run's verdicts were right: by the
reference evaluator's checksum, and for `meridian` by its own checker. There had been no full-size run on real machines.

| workload | bytes an event, before | now | budget | share of central bytes | of messages | delay p99.9 / max, ms | cores at hub 0, before | now |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `meridian` | 3.41 | 4.09 | | 8.2% | 2.8% | 328 / 418 | 0.12 | 0.65 |
| `orders` | 25.5 | 14.5 | 7.13 | 24% | 4.7% | 368 / 413 | 0.42 | 1.24 |
| `grid` | 9.02 | 6.64 | 2.67 | 54% | 3.5% | 358 / 410 | 0.55 | 0.70 |
| `random-addressed` | 14.3 | 7.83 | 4.25 | 15% | 4.4% | 358 / 423 | 0.31 | 1.08 |
| `ads` | did not finish | 34.3 | 8.90 | 74% | 10.9% | 446 / 491 | | 3.56 |
| `parcels` | did not finish | 22.3 | 7.45 | 112% | 10.5% | 443 / 551 | | 3.43 |
| `random` | did not finish | 25.0 | 7.33 | 41% | 11.0% | 453 / 534 | | 3.92 |

"Before" also lacks [the dictionary of rule lists](rule-list-dictionary.md), which shrinks proposals and not these bytes. Cores are the measured time of a
monitor's thread, in runs so short that they include compiling. A hub has one thread, so above 1 it would fall behind on a real machine.

So bytes are 1.8 to 3.9 times the budget, three workloads are just over a tenth in messages, and `parcels` still costs more than a collector.
Meridian pays for the generality: 20% more bytes, and 18.3 cores in all where it took 6.9. The settler's threads are gone too, so `one-settler` is
unlikely to keep up. We kept the new engine because the old one sends hundreds of bytes an event, or runs out of memory, on three of the seven.

## What went wrong

Three bugs gave wrong verdicts before the engine reached main. All were a router vouching for an epoch that its node had not answered for, and each has a test
in `RouterTest`.

| bug | how we knew |
| --- | --- |
| An ask that was repeated after a false match was held at the node's watermark, and not at the one already published | a checksum differed on a small `ads` |
| A deferred ask became ready while its restarted node was still behind its old watermark | a test that compares every step with the journals |
| A feed that began while its node was catching up was covered by the old watermark | 12 wrong verdicts in 919,312 in the fault check's storm, with changing rules |

The simulator found none of the three in thousands of seeds. Its clusters catch up too fast, and have too few keys for false matches. It did find these:

- A router waited for ever for a closed node to answer a message whose asks had all been cancelled.
- With little heap, subscriptions that nothing read, and parked asks, kept an owner from ever starting another epoch.
- A restate did not wake the instances that waited on that state.
- Abandoning 10,000 instances of a removed rule at once made another rule 13 ms late. We first blamed the node that judged their subformulas; it was the
  size of the owner's record.

Other wrong guesses:

- We believed that a hub is never taken for dead because it is slow. It answers probes on the thread that does its work, so it was. In a surge, owners went round
  one hub after another, and 23,879 of 84,000 verdicts came, at 5.7 times the usual bytes. With patience that grows after each silence (`FailureDetector`) all came,
  at 2.8 times, exactly as when hubs are never gone round.
- A rendezvous opened on a guess at its feed, and stayed open where asking was cheaper. It now closes after one bad window at first.
- Scanning ranges of watermarks took 60% of the time until its results were kept.
- An event that triggers 300 rules with a key each cost the square of that, until dependencies were indexed by join.

## What was left

1. **The hubs' processor time.** Every ask about a group passes through one of 8 threads, twice. More partitions, or routers on the nodes, are untried.
2. **Bytes through the router.** An owner sends it a whole 96-bit digest, and it asks the member afresh. A dictionary of keys at the router, and asks that point
   at a fed key, are untried. A hub sends its nodes 131,000 packets a second where rendezvous are open, which is what breaks the tenth in messages.
3. **Recovery** has been mended since: see [recovering-from-overload.md](recovering-from-overload.md).
4. **The chance of a false match** is above the 1e-9 a year that we aimed for. See the derivation in the internals.
5. **Settlers and routers have no heap budget**, and a feed that is still loading holds back all of its node's answers to that hub.

## The fault check

The whole suite ran once on 4507756, with seed 2, on one overloaded machine. No verdict was wrong, and the storm that had failed held, though with 7 changes of rules
where it had made 15. Two of 35 scenarios failed. [The last faults of hostile input](what-was-left-of-hostile-input.md) says how each was mended.

- `closing`: a version began at an epoch in which the last open node saved events and closed without sealing. Its three `on start` rules were owed `undecided`, and got
  no verdict. We do not know whether the first engine did the same.
- `dense-windows`: another rule on the same nodes had a median delay of 0.63 s, and at worst 1.71 s, at a load average of 97 on 32 cores. `hot-key` failed likewise
  on an earlier build. Both held once on a quieter machine.
