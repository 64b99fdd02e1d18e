# Attacking filtered feeds

## The problem

Members of a large group now withhold from a keeper the keys that none of its rows has. If a withheld match were taken for silence, a verdict would be false, or would never come.
A model that did not write the change read it for races, and then tested it. **It found no wrong or missing verdict.**

## Real processes

The fault check's driver ran a workload of its own, and a separate script worked out each verdict. It had 15 rules at groups of 9 to 13 nodes, with deadlines of 65 s or none:
responses, absences, counts, a sum, states, `until`, nesting and a step. There were 25 to 40 triggers a second, and 1,200 to 2,000 events with other keys. Over two in five matches came at an age of 28 to 44 s.
The build printed each change of a filter. Each row is one run, of 17 to 19 processes on four full cores, so **lateness was not judged**.

| run | faults | instances | keys withheld | changes to all keys | filters made anew |
| --- | --- | --- | --- | --- | --- |
| replicated journals, before `Feed.skipSilence` was written | 13: keepers, members, owners and a hub killed, paused or cut off, and then all killed | 28,962 | 16 million | 9 | 21 |
| an upgrade from 127eb18c with instances stored | all killed twice; a member cut off from the keepers; a keeper killed | 13,829 | 12 million | 2 | 10 |
| local journals, bursts, a hot key, and shares of 4,096 rows, which were divided | a node added and a rule changed while leaders were killed; five kills and pauses | 26,804 | 2.7 million | 32 | 28 |

Of the instances, 19%, 21% and 36% were `undecided`, each with a gap or the final close in its window. The script accepts that unless a saved match proves the verdict, and for states, sums and `until` it always does.

## Virtual time

A second script drew clusters of 9 to 12 nodes with 1 to 5 hubs, ten of those kinds of rule, and restarts, deposed leaders, cuts, stalled ledgers and delays of up to 800 ms.
No node closed, so a stuck verdict would have shown. All 23,600 verdicts of 30 seeds were right, and 23 of the seeds had `Feed.skipSilence`.

It can find what it looks for. With stale answers kept in `FilterRollout`, one seed of three gave wrong verdicts. With `skipSilence` passing over matches, two of three did.

`simulate` held for ten seeds each of `losses` and `language_harsh`, but its keys are few: members withheld only 464 in all.

## What it found

- **A member that returns for a moment holds up verdicts that do not need it.** One member of ten ran for half a second in every ten. Of 1,600 verdicts, 31 were over 5 s late, and came at its next return. Before the change none was over 0.8 s late.
  But with a link that was up for one second in 13, both builds had verdicts 13 s late: 23 now, and 60 before. The likely cause is older than filters: `PastSearch` leaves no member out of a batch that is repeated. That was read, and not proved.
  The first guess was that `FilterRollout`'s patience doubled at each restart. Resetting it changed nothing.
- **A backlog is read many times.** In the 40 s after the upgrade, members withheld 11.5 million keys, when the whole run had 0.7 million events. Each owner's cursor has a stream, and the keepers gave up on members 147 times. Which cost more was not measured.

## Not tested

On real processes: a restore from a backup, a lost disk, a retired node, more than four hubs, and an upgrade from 2ac8620d.
