# Keys at a group, or at any node

**Problem.** In `unaddressed` a hold does not say where it settles, so its obligation goes to all 16 settlement nodes:
89% of central forwarding. In `scattered` it names any of 400 nodes, so every flow is a third of an obligation an epoch,
as whole keys with their own headers over three hops: 37%.

Shares below are byte / message / total / lean. No run had a wrong verdict.

## Options

| design | cost | verdict |
| --- | --- | --- |
| ask every member | measured below | kept, as the fallback and for small groups |
| ask the likely member first | none for 80% of responses | unsound for absence, which needs every member; and late for the other 20% |
| ask the likely member, who feeds only a fingerprint of what was claimed | about 2.5 points less than a pool, by arithmetic | two obligations a hold, and a round trip more for every repeated key |
| members publish fingerprints to a directory, which tells the owner whom to ask | about 15% by arithmetic | five legs; no room in 500 ms |
| members feed fingerprints; a sum of 128-bit hashes over all matches of an epoch confirms them | saves 5 points of keys and spends up to 3 on packets, by arithmetic | seven legs, and one silent node or one false match spoils everybody's epoch |
| obligations and the tested fields meet at a hub | measured below | built: a **pool** |

A digest pays only when it covers many keys of one owner *and* one member. Here most such pairs have less than one key
to a letter, so the whole key crosses one link in every design that we could think of. That alone is 7 to 8%: **neither
variant can reach a tenth.**

A pool does move events, which is what Obligo exists to avoid. So it moves only the fields that probes test, only of
events that pass their constant tests, and only while that is cheaper. `nodes(...)` at a group cannot be pooled, nor can states,
nor a look back of over 128 epochs.

## The first pool failed on real machines

It (`e556193`) was an ordinary settler over a journal that joined the members' epochs, and it had no recovery on purpose: if a member
was 300 ms behind, the pool ended and rested for 5 s. In the simulator it was on time. At full size (`76849c6`) `unaddressed` fell 10 to 26 s
behind, and `scattered`, which it did not serve, took 108 cores and had a p99 of 4.9 s.

The guess was a vicious circle. To see it, we gave 32 real processes on one shared machine 16 members (a one-line change to the
generator) and 400,000 events a second, for 24 s from cold, and logged each pool's life. Asking all members made them so slow that
the first wish for a pool came at epoch 26. It ended in its first epoch, for a stall, and only the second served, from epoch 89.

| one run each | shares, % | steady delay p50 / p99 / max, ms | longest delay from the start | cores |
| --- | --- | --- | --- | --- |
| the first pool (`1c2e133`) | 39.7 / 0.65 / 42.4 / 86.4 | 190 / 5,155 / 6,387 | 7.4 s; late for 16 s | 14.7 |
| the second (`95ea106`) | 14.1 / 0.33 / 16.5 / 30.7 | 241 / 445 / 521 | 1.5 s; late for 3 s | 8.0 |

The lesson: **a fallback that costs sixteen times as much must not be triggered by slowness.**

## The second pool

- A group of eight or more has its pools before the first obligation. They close after 32 epochs if they do not pay.
- Members are not joined. A sighting leaves at once, and each member has a mark of its own, so a slow one is just
  waited for. Its successor after a takeover feeds on from where it stopped.
- Only a member that is 48 epochs behind is left out, and asked directly. Whenever one goes or comes, all that concerns
  it is asked again. That is crude, but no obligation is ever answered for two sets of members.
- An addressed node feeds its own hub, and an obligation names it in 6 bits.

We also considered keeping the join and leaving a slow member out after 700 ms. That would send the whole load to the
very member that is short of time.

`./obligo simulate --workload W --nodes 400 --rate 2000000 --rules 5000 --seconds 3 --seed 11`. Other work on packets
landed between the rows, so only rows of one commit compare exactly.

| workload | design | shares, % | delay p50 / p99 / max, ms |
| --- | --- | --- | --- |
| `unaddressed` | every member (`6eb3f84`, at a tenth of the rate) | 89.1 / 14.06 / 92.8 / 176 | - / 358 / 423 |
| | first pool (`b403abd`) | 19.9 / 1.55 / 22.4 / 42.2 | 158 / 273 / 425 |
| | second pool, as first written | 19.0 / 0.90 / 21.5 / 40.4 | 258 / 373 / 423 |
| | feeds in columns (`4390b7b`; 2 s) | 17.9 / 0.74 / 20.4 / 37.9 | 258 / 373 / 433 |
| | its verdicts leave an epoch sooner (`7168e1b`; 2 s) | 18.1 / 0.83 / 20.8 / 38.4 | 158 / 308 / 428 |
| | **with datagrams (`8db8e28`)** | **16.6 / 0.84 / 19.2 / 35.2** | 158 / 302 / 433 |
| `scattered` | no pool (`b403abd`) | 36.9 / 1.73 / 39.8 / 77.0 | 158 / 358 / 455 |
| | second pool, as first written | 21.8 / 1.64 / 24.6 / 45.5 | 158 / 273 / 423 |
| | no pool (`8db8e28`, `--pooling NEVER`) | 29.5 / 2.57 / 32.5 / 61.6 | 158 / 358 / 462 |
| | **pools (`8db8e28`)** | **17.9 / 1.02 / 20.7 / 37.3** | 158 / 308 / 427 |

A pool adds a leg, so its answers reached owners just after their turn, and waited for the next. We spend 0.2 points to
have those 100 ms back. Columns sort a feed by its key, send once the bits that all values share, and code the gaps.

In `scattered`, pools cut all monitors together from 26.5 to 14.7 cores, and the median node from 52 to 23 ms a
second. We had hoped for eight conversations a node. It still has hundreds, for wires and for the look back from large captures:
feeding every hold for the sake of 5% of captures would not pay. A hub takes 0.4 to 0.5 of a core in the simulator, with its register, on a crowded machine.
So we did not add partitions.

**On separate machines** (`7b06c0f`; 100 nodes and 500,000 events a second on 34 machines, replicated journals, one run each). That is a quarter of full
size, with the same events for each hub, but with only 4 settlement nodes, whose pools open only on demand. **Full size has not been run again.**

| | shares, % | steady delay p50 / p99 / max, ms | cores | a hub's monitor |
| --- | --- | --- | --- | --- |
| `unaddressed` | 14.4 / 1.73 / 123 / 30.5 | 180 / 385 / 1,253 (575 after second 17) | 21.6 | 20% of a core |
| `scattered` | 15.1 / 1.85 / 121.7 / 31.8 | 163 / 350 / 770 | 24.9 | 28% |

Neither collapses, and neither keeps every verdict within 500 ms: in `scattered`, one in 5,000 was late.

## Another vicious circle

Other work starved the shared machine during a later run, until the drivers themselves were 8 s late. Owners fell more than 128 epochs behind,
which is further than a pool is asked. So they asked all the members, and were 40 s late when the load ended. Now such an owner declares
its old epochs without opening them, catches up, and then goes back at the members' pace (`b2b624a`).

With that, on 28 processes at 200,000 events a second, we paused a member for 3 s and for 8 s, and the busiest region for 18 s. Each
second's worst delay was under 500 ms again about 1, 4 and 13 s after they woke. (The run was cut off by its time limit, and has no report.) A second starved run, in
which a hub was also killed, was up to 69 s late, and we cannot tell how much of that was the machine's.

What is left: a backlog older than 128 epochs, and whatever was open at a hub that is lost, still costs an obligation for every member. A member that
is left out is asked about every trigger, which at full size is more than one thread can take.

## When a pool pays

Members compare what they are asked, owner by owner, with what they would feed. The hub checks that before it opens, and every 32 epochs. At
100 nodes `meridian` and `holds-only` have the same shares with and without `--pooling NEVER`.

The first reckoning let a pool stay at a loss of 30%, counted an owner's headers once for every hub, and opened for a single
addressed node, where there is nothing to merge. Other businesses (`tools/businesses`) showed it. Byte shares:

| rules | never | at first | `8db8e28` |
| --- | --- | --- | --- |
| scheduler | 12.0% | 16.9% | 12.1% |
| its rule with rare triggers at 32 workers, alone | 3.6% | 6.0% | 3.7% |
| one with frequent triggers there, alone | 25.6% | 7.8% | 7.8% |
| telecom | 13.0% | 14.3% | 13.0% |

## Would the simulator notice?

We planted twelve bugs. The usual mix of 400 seeds caught seven: a member left out and not asked, a renewal ignored, a
member's first epoch ignored, the usual epoch taken for a member's mark or for a group's, gaps untold, and forgotten epochs
answered. Its rules too seldom count a key that repeats at several members, so we added the mode `pooled`. Its 300 seeds caught
three more: sightings ahead of the mark counted twice after asking again, "the earliest n" cut off in order of arrival, and a
member counted both by the pool and directly. A break in a feed that goes unnoticed was caught by neither, and has a test of its own. The twelfth, a group's
gap told before its mark, changed no verdict.

`pooled_healthy` found a real one: idle members, which end their epochs far ahead, made the busy ones look late.

## What a reading found, and seeds did not

A reader who had written none of it found three faults in the second pool. Each has a test that failed first.

- **A verdict that never comes** (`CasesTest`). When a hub goes, a case asks again strand by strand, and goes to the shelf if a group's
  strand has no pool left. That released what it had just asked for an earlier strand. The next case with the same key then shared
  that obligation, which nobody would answer. It takes two pooled strands, a key that is no uuid and repeats within an epoch, and
  a second key that differs in its hub.
- **No bound on a hub's memory** (`PoolTest`). A pool looked at how much it held only when its level rose. With most members away the
  level stands still, while the others feed on. It now looks by the clock.
- **Tickets mistaken for each other** (`PoolTest`). An owner told a new hub to end the old hub's ticket. The new one numbers from 0
  too, so it could take that for the end of a feed, which the node would go on sending in vain.

Not mended: while most members of a group are away, none of them is left out, since the level is their median.
