# A keyed atom at a group

**Problem.** In `unaddressed` a hold does not say where it settles, so its obligation goes to all 16 settlement nodes.
In the simulator that cost 89% of central forwarding, nearly twice what a collector that knows the rules would need.

## Options

| design | cost | verdict |
| --- | --- | --- |
| ask every member | 4 bytes × members; measured below | kept, as the fallback and for small groups |
| ask the likely member first | none for 80% of responses | unsound for absence, which needs every member; and late for the other 20% |
| members publish fingerprints to a directory, which tells the owner whom to ask | about 15% by arithmetic | five legs; no room in 500 ms |
| obligations and the tested fields meet at a hub chosen by the key | measured below | built: a **pool** |

A pool is the same `Settler`, over a journal in memory that the members feed. For a count, a group is exactly one node
whose epoch is complete when all members' are. `nodes(...)` cannot be pooled, nor can a look back of over 128 epochs.

A pool does move events, which is what Obligo exists to avoid. So it moves only the fields that probes test, only of
events that pass their constant tests, and only while that is cheaper than being asked: members and hubs compare the
two rates, with a margin either way. Where triggers are rare and events frequent, no pool opens.

It has no recovery, on purpose. If a member is 300 ms behind the others, or closes or restarts, or the hub does not
answer, the pool ends and owners ask the members about whatever is open. So a silent member still holds up only the
instances that need it. The simulator's untimed modes open pools whenever they can.

## Measured

`./obligo simulate --workload unaddressed --nodes 400 --rules 5000 --seed 11`, at `6eb3f84`, none wrong. The rates
differ because asking every member at the higher one did not fit the machine that was free; a lower rate raises the
share, through the cost of packets, so the first row overstates it somewhat.

| | events a second | byte | message | total | lean | delay p99 / max, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `--pooling NEVER` | 200,000 | 89.1% | 14.06% | 92.8% | 176% | 358 / 423 |
| pools | 400,000 (1,000 rules) | 34.2% | 5.21% | 37.2% | 70.4% | 273 / 423 |
| pools | 1,000,000 | 22.8% | 2.01% | 25.5% | 48.3% | 273 / 427 |

It is not a tenth, and cannot be: the members' whole keys alone are 8%.

## `scattered`

Here every hold names its node, but any of 400, so every flow is thin: a third of an obligation to a link in an epoch.
Each travels as a whole key with its own header and acknowledgement, over three hops. At full size that gives 36.8%,
1.73%, 39.7% and 76.7% for the four shares, with a maximum delay of 435 ms (`2ae7e23`). Pooling such atoms too, with
the member's name on each event, should bring it near 22%. That was not tried.

## On real machines

Neither held at full size (`76849c6`). `scattered`, on 96 two-core machines, was right but used 108 cores, with a p99 of
4.9 s and a byte share of 47%. `unaddressed` fell 10 to 26 s behind, and was stopped by mistake before its end. My guess, not
checked: it starts by asking all 16 members, which overloads them; an overloaded member ends every pool; and that
brings back the load that caused it. The simulator cannot show this, since computing takes no time there. A pool that
opens before the first obligation, and falls back for the slow member alone, is what I would try next.
