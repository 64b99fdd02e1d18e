# Storing a part of an epoch

A model did this work.

## The problem

The store took whole epochs, and an epoch counted as whole only once its last slice was declared. The next slice waited for room, which only the store could make. So [one large epoch stopped its node](bugs/one-large-epoch-stops-its-node.md), or [all its later instances with no deadline](bugs/u11-instances-with-no-deadline-held-up-other-rules.md). Two marked cases of `SlicedEpochTest` showed that.

## The design

The copier's position is an epoch and an entry, and so are the points up to which instances are saved, handed over and shelved. In a shortage the copier enters the epoch that is still being declared. Three things had rested on whole epochs.

| What | Now |
| --- | --- |
| A stored instance is named by its entry. But an epoch with nothing open leaves the pending set, and its next slice began again at entry 0 | The copier and the shelf **reserve** the entries that they have seen. A slice that would begin below those skips them, and its record says how many |
| A new step must sort after all that has been asked about, so steps lay between two epochs | They may lie between two entries, under a rule's number from 2^30 on |
| The audit after a restore looked only for a row with an instance's name | It compares the trigger's index too, since other slices may give that name to another event |

| Other ways to name the entries | Why not |
| --- | --- |
| Keep an epoch in the pending set until its last slice | Old records would be read otherwise than they were written |
| Number by the event's index | A resumed epoch can have two entries for one event, and the log would have to be told which numbering a move has |
| Leave the last entry of a slice unopened, as an anchor | Late and lost triggers are decided as they are declared. If the anchor went, instances would pass for stored and get no verdict |
| Always skip to the slice's first event | It needs no reservation, but changes the bytes of every sliced epoch, and costs 20 bytes for each earlier event |

None of those was built. This raised `verdict-records` to 14, and is part of `state-store` 10. An owner that stores no part of an epoch writes the records that it did.

## What stays

- **The postponement.** It keeps rules with a deadline on time while instances with none come faster than the store takes them. Storing in parts does not do that, and clusters can have postponed epochs. A resumed epoch is stored in parts too.
- **The turns.** The store does not take short rules' instances, and [those need them](a-window-for-searches.md) when all ledgers pause.

Long rules no longer depend on turns. The store left out a ledger's last three epochs even in a shortage, so if the ledger paused, their instances [waited for their turn or for the close](attacks-on-stored-instances-and-backlogs.md). After ten epochs' time with no new one it now takes those too: `DrainingTest.thoseOfALongRuleGetThemWithinSeconds`. The 40 runs that first showed this were not repeated.

## How it was checked

The crossed simulator reaches a part of an epoch too seldom: 1,200 seeds missed a mistake that the first directed test found, where late triggers were looked for among the skipped entries. So a build that enters every partly declared epoch was swept too, with 700 crossed seeds and some hundreds of the modes with losses. No verdict was wrong, missing or repeated.

## When the ledger outruns the stores

A store takes some tens of thousands of instances a second, and a ledger can start millions. The journal then keeps the backlog. A ledger was refused only if its monitor had no processor time left, with a reason that named the lag. If the store waited for its disk, or the node that it asks was the slow one, nothing was refused and [journals grew](bugs/journals-are-held-back.md).

`StoreBacklog` now has the events of long rules refused, with a reason that names the stores, in two cases:

- The node's own store has been busy, still gets on, and the ledger is 600 epochs ahead of what is declared.
- A node that it asks still gets on, has kept rows waiting for 30 s, and has fallen 600 epochs behind. At most 200 count between two of its answers, so one that returns from an absence with a backlog has nobody refused.

Our first try called a node stopped after 30 s without an answer, and began to count anew. But a slow one in the simulator answered only about every 40 s, and fell 6,000 epochs behind with no refusal.

We thought of refusing as soon as the heap is short. That gains other rules nothing, since their events come in the same batches, and it would refuse a ledger during every long catch-up. `OutrunStoresTest` shows that they are late, as **outrun-store**.

**The store is no faster.** The reproduction of H5 with 400 rules would have to store 62 million instances in 75 s to take all its holds. It passes by its other condition, a refusal for want of room.

Its other half, with texts of 4,000 characters, needs 21 epochs a second and gets about that. It passed twice, once before this work, and ran out of time once beside a compiler, at 150,900 of 155,788 holds. Half of its four cores are idle, so it waits for each acknowledgement. `ByteWriter.writeText` had a sixth of the node's samples, and now copies a long text in bulk. We did not measure that gain apart.
