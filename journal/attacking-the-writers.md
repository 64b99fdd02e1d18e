# Attacking the writers

A model that did not write them attacked the [sources over HTTP](writers-and-watermarks.md), by reading, in the tests' virtual time, and on real processes.

## What broke

Each fix has a test in `DoubtsTest`, which failed before it.

| a writer | got | cause | fix |
| --- | --- | --- | --- |
| was steady, paused for 20 s, and then posted every 4 s | gaps for ever | After a hole each further leap was a hole, renewed that doubt, and taught nothing of the writer's pace | Only a leap within the backlog's own times renews it. The gap now ends 10 s after the pause |
| said every 15 s that it was idle, and wrote a record 12 s after that | a gap | Posts with `until` made it steady, and their pauses did not count | They count. An unusual one counts only as far as the slack, so that one long lull hides no later hole |
| dropped 40 s of its records, while another writer had one post refused | a false seal | Any hold ended every writer's run | A run goes on if the silence is too long even without the hold |
| left a bad line out, and sent the rest again | a false seal, though that line alone left a gap | The good records' return ended the whole doubt | Bad lines have a doubt of their own |

The simulator had missed these. It lets no other fault happen while a shipper drops posts, and its writers keep one pace.

[Four more ways to a false seal](bugs/dropped-posts-with-no-gap.md) were mended later. A writer that stops a steady stream for 10 s without `until` still gets a gap that `2ac8620d` did not give: its posts are those of one that dropped that time.

## What held

Both runs came after those fixes, on seven processes and four busy cores. Two `WallClockWriter`s were exact: one wrote 20 sales and payouts a second, and the other paid four in five and switched a state every 4 s. What it would have written while dead counted as lost events. A verdict within 0.3 s of a switch was not judged.

| faults | verdicts | wrong, or twice |
| --- | --- | --- |
| The payer is killed for 6 s. Then its node's leader is killed, and the payer with it. Then a process with no replica of a node stays dead for 100 s | 7,004, of which 516 were `undecided`, all around the payer's two deaths | none |
| A backup, a kill of all processes 13 s after it, and a restore, while both writers run on | 3,874, of which 399 were `undecided`, all within 20 s of the lost time. The 264 sales that came after the backup were lost, as the manual says | none |

In the first run, a named writer's source and one by arrival ran beside those. The dead process delayed no exact source. Within 15 s the source by arrival had no more gaps, and the named one was on time again once its writer was back at its pace. The seeds 1 to 3,000 of the simulator hold too.

A lost site, rolling edits of `sources.json` and large restatements were only read, and not run. The reading added two cautions to the manual.

## The proofs and the changed tests

- The proofs in [late-event](bugs/late-event.md) and [arrival-paused-relay](bugs/arrival-paused-relay.md) hold. So does the table of [what no design can know](writers-and-watermarks.md#what-no-design-can-know), for posts that no running process has seen. It does not cover a post that a process has refused.
- [idle-any](bugs/idle-any.md) is proven only after a reboot, and [W133](bugs/w133-a-record-that-differed-in-an-added-field.md) only for a field that was declared before the upgrade. Their other halves were mended later.
- A long restatement by arrival rested on an assumption that was not stated. It now is.
- The older tests that were changed for the writers are as strict as before. The simulator's excuses follow the manual's assumptions.
