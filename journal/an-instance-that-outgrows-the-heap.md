# An instance that outgrows the heap

A model did this work.

## The problem

A stored instance is judged with all its matches and steps in the heap. A `distinct` keeps each value, a step with a long window stays open, and a look-back was first answered in one piece. Each [ended a process](bugs/h89-one-instances-matches-have-no-bound.md), and the successor reads the same row.

## The choice

| Option | |
| --- | --- |
| Judge a part at a time, with the values or steps in rows of their own | The cure, since every instance would get its verdict. It needs a `distinct` that counts on the disk, and a fold that can skip a span. Not built |
| Stop the cursor | It needs no new rows, but stops all stored instances that read that node. Not built |
| Drop the matches, and let the saved cursor lag | Each successor would ask again about days, for all later instances too. Not built |
| Append to the row without decoding it | The row still has no bound, and is written whole each second. Not built |
| A bound at the 27% for instances | It would withhold the verdicts of instances that fit. [That was tried for steps](bugs/h89-one-instances-matches-have-no-bound.md#steps-that-never-end-endless-steps), and undone |
| **Matches that do not fit wait in rows of their own** | Chosen. An earlier build would overlook those rows, so it took `state-store` 11 and format level 15 |

**At the owner,** `JudgementRoom` weighs an instance, and `SpilledMatches` keeps what would take it beyond `ProcessHeap.roomOfAJudgement`. The slot is unanswered from the first such epoch on. The instance is still judged by what it has, so another slot or an earlier step can decide it. Each judgement begins by giving it what now fits, and folds it. While all its news waits, its row is not even read.

- One row holds one node's matches of one epoch, so a repeat replaces it, and no part of an epoch is taken for a repeat.
- A lookup that needs one match, or reads a state, never waits. Those are small, and their repeats need the row.
- A thirty-second of the room is kept for the matches of steps, which may need them to end.
- A row that is put lazily could have been left out of the cut that saves the later matches. Its own would then have come again behind those, and been dropped. So a slot's first wait, each giving, and any match ahead of its row's inclusion put the row at once. These were found by reading.

**At the settler,** a search that has found too much for a single instance sends the epochs that all nodes have answered for, ahead of the cursor. It goes on from there when the owner has taken them (`ToldPast`), and keeps the gaps for the last answer. So a `distinct` that is compared with a small number is decided by the first piece.

**An instance that is not stored** has a horizon for most lookups, but none for a `distinct`. If that outgrows the room, the instance forgets its answers, and waits for the store, a change of its rule or a new monitor. **A rule of `on start`** stops reading and tries again, [as one of `on epoch` does](one-account-of-the-heap.md#a-global-rule-that-outgrows-the-room).

## The room

It is 70% of the heap, and at most 85% of what is divided into shares: 172 MB of 256 MiB. So it borrows the other shares, for the moment of a judgement. Any less would withhold verdicts that were given before.

A value of a `distinct` weighs 240 bytes, and a step with its match 1,140. For the step we measured 1,200 to 1,450 in the simulator, without compact headers. To leave a margin at the old limit, a judgement of a `distinct` was made smaller: its arrays no longer double, a fold copies nothing if it drops nothing, and the facts go before the row is written. Those were measured only together. With no bound, 840,000 values then fitted in 256 MiB, where the process had died at about 700,000.

## Results

These are real processes with heaps of 256 MiB, on three overloaded cores, and each run was made once. A short rule ran at the same owner.

| Case | Before | After | It waits from about |
| --- | --- | --- | --- |
| A stored `distinct` | The owner died once 720,000 values were sent | 680,000 gave `broken`. With 1,200,000 it waited through a kill of each node, and gave `broken` 4 s after a restart with 1,200 MiB | 690,000 |
| A stored look-back of 2,000,000 values | The settler died | It waited, and ended when its rule was abandoned | 690,000 |
| Endless steps | The owner died once 495,000 were sent, most of which had not become steps yet | It waited with 500,000 | 146,000 |
| A look-back of 2,000,000 that is never stored | The owner died | It waited, and ended when its rule was abandoned | 470,000 |
| A `distinct` of `on start` | The hub died between 990,000 and 1,230,000 | It waited with 1,600,000, and gave `broken` in 1,200 MiB | 780,000 |

In the simulator, a patched build had a room of 700 bytes, gave a dozen parts every 250 ms regardless, and divided every past that it could. In 600 crossed seeds it gave 27,000 times and sent 12,000 spans, and every invariant held.

## What it costs

- **An estimate cannot be the very limit.** An instance just over it waits, though an otherwise idle process might have held it. By the figures above that band is about a fifth wide for steps, up to a third for `on start`, and narrow for a stored `distinct`. Where the earlier build died also depended on when it folded.
- **A judgement of a full instance still stalls its node.** The short rule was up to 6 s behind while an instance filled up, and then up to 3 s at each of its judgements, whose pauses double to 320 s. With 500,000 steps in 1,200 MiB it was 13 s behind, and that instance had no verdict within 90 s. That is [H121](bugs/h121-one-judgement-stalled-other-rules.md).
- The matches that wait take disk. The journals are kept for an instance with steps, and for one that is not stored.
- Each judgement weighs its matches, which was not measured.

## What failed

- A room of 80% of the shares, before judgements were made smaller, ended the process exactly where it had died before.
- A rule of `on start` was weighed at 200 bytes a value, for a bound nearer to the old limit. Its hub died in one run of two.
- The settler first divided a search that was over too. The next search had further epochs, and with pieces of one match it never caught up with a busy key, which `DurablePathTest` showed.
- An instance that is not stored was first stopped only when the room was next counted. Its process died in most runs, and also when it was stopped just after each answer. The events that a settler has not filed yet come in one answer, so the instance is now weighed before it keeps one.
