# Needless gaps

A model went through the gaps and doubts of sources that were listed as needless. After [the last round's regressions](checks-after-0-3-0.md#attacks-on-the-fixes), it took only fixes by which a node guesses nothing new: a writer states something that can be checked, or a successor learns what its predecessor knew.

Those are [a clean stop](a-clean-stop.md), [a post's digest](bugs/a-post-that-returned-left-a-gap.md#by-its-digest-fixed), [a writer's saved wait](bugs/k45-a-successor-forgot-a-wait.md), and [a mark for twins](bugs/a-post-that-lost-its-answer-counted-twice.md#the-original-alone-would-decide-twin-at-an-edge).

## By arrival, a process that restarts (K42)

| option | outcome |
| --- | --- |
| A process that stops cleanly says so, and leaves no gap | Not built. It can say that it has answered all posts, but not that nobody will find its port closed. Such a post comes up to `retry` later, and gets that time |
| Only a node's replicas take its posts | Not built. It breaks every writer that posts elsewhere, and a replica's restart still leaves the gap |
| Hold the seals for `retry`, and leave a gap only if an event comes meanwhile | [Built](wait-and-see-by-arrival.patch), and left out |

In the patch's test, a silent process leaves no gap if nothing comes, and does if a sale comes 8 s later. A busy source would gain only if its writers also marked their first attempts.
But a writer that fails at the closed port and gives up, as a plain `curl` does, gives the node the same calls as the first case. The manual assumes such a writer away, yet today its loss is a gap, and with the patch it is a false `broken`. So the gap stays. `RelayWatchTest` and `BlindSpotsTest` have the marked tests.

## What is left

None of these had a new attempt at a fix.

| row | does it still hold? | marked test |
| --- | --- | --- |
| K37: beyond about 16,000 late events, the oldest lose their fields | Yes. Every monitor that reads the node holds that list in its heap | `DelayedEventsTest` |
| K41: time with no connector counts towards the next outage | Yes: 35 s without one and 20 s without brokers leave a gap. [The one fix](bugs/a-successor-overstated-an-outage.md#still-open-a-connectors-absence) was taken back. Nothing that the brokers or the connector state tells when the outage began | `DroppedRecordsTest` |
| K43: a steady writer pauses without `until` | Yes, and now from `max_pause` on. A writer that drops its posts sends the same. `until` and `max_pause` are the statements that excuse it | `BlindSpotsTest` |
| K44: a steady topic pauses, with no `"ticks"` | Yes, for every long pause, since habits are no longer learnt. `"ticks": false` is the statement | `DroppedRecordsTest` |
| K46: a lone bad line is corrected | Yes. Its id could be its mark, but the decoders do not give that for a bad line, and the id may be the very thing that is wrong | `BlindSpotsTest` |
