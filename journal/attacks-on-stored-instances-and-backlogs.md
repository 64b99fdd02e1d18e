# Attacks on stored instances, backlogs and the gate

A model that did not write them attacked [the cheaper stored instances](the-cost-of-a-long-deadline.md), [the clearing of backlogs](clearing-a-backlog.md) and [the gate](a-gate-for-ledgers.md), on four busy cores.
It found no wrong or missing verdict, and [one needless refusal](bugs/a-node-that-fell-silent-ahead.md).

## By reading

| question | answer |
| --- | --- |
| Can 40 bits of a key decide a verdict? | No. Each match of a prefix has a witness of 64 bits, which the owner checks before it keeps the match. `Mistaken` leaves before the cursor that would let the row go |
| Can a prefix be taken for a whole key, which would look like silence? | No. The filed history passes such rows on to the settler, and a narrowed batch keeps their bits |
| Can a keeper take keys that it was never fed for none? | No. Outside a member's span it asks about a whole key, and refuses a prefix |
| Can a page of the past be stale? | No. A new index, an added field and shed states each clear the pages, and a trimmed epoch's page is still true |
| Does a stored instance that waits for a node count as awaiting it, at the gate? | Only through a keeper. Otherwise it can be as late as that node's refusal is long |

## In virtual time

Each run was made twice from one trace, and the verdicts were compared. The programs were not kept.

| what was compared | runs | outcome |
| --- | --- | --- |
| 9 to 11 nodes with a store, against none. 17 rules, ages of 45 to 300 epochs, prefixes of 2 and 40 bits, shares that divide, uneven ledgers that halt, gaps, closes, and crashes of nodes and hubs | 223, with 60,430 verdicts | all the same, and none over 2 s later, leaving out 4 s after a crash |
| the same in heaps of 30 to 300 kB, with prefixes from 1 bit | 73, with 93,936 | all the same, and none waited for a close |
| two or three ledgers behind their gates in small heaps, against large heaps. Windows of 5 to 599 epochs and longer, backlogs, pauses and a crash | 40 | all the same, and no deadlock. One refusal lasted 90 s |

With `AskedSource` changed so that it tells of no earlier deadline, two of ten runs of the first kind were late. So that comparison can fail.
In 14 runs of the last kind, some instances that had no room were still waiting for their turn once all ledgers had stopped, and got their verdicts at the close. Of three that were given far longer, two no longer needed it.

## On real processes

The first two runs had nine nodes, and seven more rules of 62 s or no deadline that read all of them.

| run of the fault check | instances | outcome |
| --- | --- | --- |
| `upgrade` from `2ac8620d --core new` with stored instances, changing rules and a retention of 100, and then three kills. Seed 90101 | 136,804 | every verdict right and once. **`on-time-again` and `undecided-in-time` failed** in two spells, with waits of up to 12 s. Fifteen processes kept the four cores 100% busy, beside a simulation |
| `loss-gap` with local journals. Seed 90102 | 49,325 | every verdict right and once. **`on-time-again` failed twice, and the check is wrong there.** The first repayment fell into the declared gap, and the verdicts came 0.2 s after the second was sent. The check dates the proof by the first |
| `absence` of 45 s with states, groups, loans, changing rules and a retention of 100. Seed 90103 | 83,664 | every promise held |

None was run again. Late events, an abandonment and an added node were not tried on real processes.

## Tests that had been changed

- `Takeover` lets an instance be `undecided` if only epochs after its rule's end decide it. [The manual](../docs/changing-rules.md#what-a-change-means) says just that of an instance with no deadline, and the allowance covers no other.
- `LogHeapTest` and `DrainingTest` switch the store off or slow it, to reach the state that they test. Their assertions are the same.
- `BackpressureTest`, `SmallHeapTest` and `ChannelTest` moved their windows below the 600 epochs at which the design changes. The first and the last also check that length itself.
- `InstanceRoomTest`, `StoreLimitsTest`, `DurablePathTest`, `HubLimitsTest` and `HostileRun` are as strict as they were.
