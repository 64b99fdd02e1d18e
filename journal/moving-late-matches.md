# Moving late matches to their own epochs

**Problem.** Settlers count a [late event](bugs/late-event.md) where it is saved. If it had crossed an end of a window, the owner gave `undecided`, though it knew both epochs. A late sale could not even count itself in a limit of sales a minute.

## Options

They were weighed by reading, and only the last was built.

| way | trouble |
| --- | --- |
| Settlers match it in its own epoch | Answers, indexes, feeds and the store all take matches in the order of their epochs |
| Correct every answer as it comes | The live path reads ready-made outlooks and keeps no matches. Every instance would pay for a few |
| Have a stored instance ask again for counts | A successor may copy an instance anew while the settler still has the first obligation. One match would then pass for a full count, and give a false verdict |
| **Judge as before, and only if the verdict is doubted, move the events in its facts and judge again** | It does not reach [every case](#what-cannot-be-moved) |

`Relocation` adds the match in its own epoch, and takes one away where it is saved. The second needs counts, and most lookups ask only for any one match. So the live path hands such an instance to a job, which asks again. An event that was moved no longer counts against the verdict. Any other still does.

Lists of late events did not say whether a time is exact, since by arrival it is a range. They now have a flag for that. Events that an earlier release saved lack it once their epochs are behind a snapshot, and are not moved.

## How it was checked

`RelocationTest` has 20 formulas, with counts, sums, `until`, `since`, `before`, `after` and steps, at one node, a group and `here`. A third of the triggers and matches come late. Half of the seeds use the store, and half have a failover.
Each verdict is compared with that of a run in which every event is on time. In 600 seeds, with 600,000 instances, none differed. For the 13 formulas with no sum, order or step, none was `undecided` unless the store was used.

Half of those seeds were first run after the last change. The random cases of `LateMatchesTest` and `LateTriggersTest` also passed in 300 seeds each.

Two wrong guesses showed there.

- The live path was thought to give `met` in one place. A total that is reached gives it in a second, which now steps aside once a node has heard of any late event.
- A lookup was thought to read every epoch that has a boundary. The left operand of `until` stops one short, so an event there was doubted and never moved.

**Cost.** An instance that is moved asks twice, and is judged twice at each of its news. Once a node has heard of a late event, its verdicts are checked for doubts twice, and its jobs fold no fewer than 64 facts. Neither cost was measured.

## What cannot be moved

- An event whose time is a range, whose fields the monitors no longer keep, or whose saving epoch is still open.
- Any event of a rule with steps, of a rule that orders two matches, or of a rule of `on epoch` or `on start`. Nor one that changes a state that the rule reads.
- One that is saved inside the window of an atom whose fields are read, unless [only their sum is](bugs/k35-a-late-event-could-not-leave-a-sum.md). Settlers merge such reports.
- One that is saved inside the window of a stored instance which asked only for any match, as a long `eventually` does. If it asked for epochs, the event is moved, but [leaves its saving epoch unknown](bugs/late-trigger-undecided.md#three-more-kinds-that-were-needless).
- Any event of an instance that has been folded, has over 16,384 facts, or would need over 1,024 moves.

`explain` still counts a late event where it is saved. If that contradicts the log, it shows the logged verdict and the late events, and no steps.
[A patch](bugs/k51-late-events-in-a-story.patch) has journals answer it with each late event in its own epoch, and passes the marked test in `LateAfterAChangeTest` (K51). It was not kept. Every question would read to the end of the journal, and a search that ran out of time would pass for one that found nothing. It also moves what monitors do not, and has no order for `before` and `after`.
