# read-again-counts-twice: after a lost site, one message could count twice for another node's instance

Found by a model that did not write the sources, by reading, and shown in virtual time.

**How it showed.** `count[0,100](capture(id == x.id) at b) <= 1` was `broken`, with "capture at +30, +74", though there was one capture. The right verdict is `undecided`.

**Cause.** A node answers its peers as soon as it has sealed an epoch, and the verdict log hears of that epoch [a little later](a-surviving-copy-stranded-its-unsealed-events.md#events-that-it-had-sealed). If all copies of its journal are lost in between, its topic is read again from the first epoch that the log lacks, and those messages are saved as late. An instance at another node kept the match that it had heard, and counted the late one too. So did a post that its writer sent again after a loss or a restore, since its ids were gone.

## Options

They were weighed by reading, and only the last was built.

| way | trouble |
| --- | --- |
| Give such an event a range of times | Every trigger that is read again would be `undecided`, and so would every `eventually` that it meets |
| Doubt a count that has a match in a late event's own epoch | A busy key always has one, and a folded instance no longer knows |
| Answer no peer about an epoch until the log has it | Every verdict waits for one more commit. A post of a logged epoch can still be sent again |
| Let the owner look for a gap between the event's two epochs | This was the first, partial fix. A window that ends before the gap never reads it, and a folded instance has forgotten it |
| Let the journal mark each late event whose own epoch lies before a gap | It needs the same change of the lists. Gaps and late events mostly come together with no loss, so it would doubt far more |
| **Let the source mark the late events from before a loss, and doubt only what one more match could have proved** | It changes the journal, the frames and the stored lists |

## Fix

- A source saves the time up to which it may have forgotten records (`ForgottenTime`). It moves on after a stand-in, an accepted loss, a restore, or `lost_until`. A late event from before that time is marked in its batch, and in every list of late events. One that loses its fields keeps the mark.
- A count or a sum has a `Boundary` at each epoch of its window, which holds only for marked events that are saved in that window. Every verdict of a node, a store or a hub passes that check. `eventually`, `min`, `max`, `distinct`, `nodes` and a count that asks only for any match have none, since a repeat cannot change them.
- A doubted instance is [judged again](../moving-late-matches.md) with the event taken out where it is saved. If nothing that could be its original is counted, it joins its own epoch. Otherwise that epoch becomes a gap for this instance, which says that there may be one more match. So a limit that is exceeded without the repeat is still `broken`.
- `explain` says that such an event may have been heard of twice.

The original may have been late too, so it is looked for in every epoch from the event's own to the repeat's, and among the events that are moved.
A marked trigger's own epoch is unknown to its new journal, but a group may remember the original. So a rule that asks a group what came `before` or `after` it gives `undecided`.

By `"arrival"` a repeat has no time of its own, so every event of the outage that follows a loss is marked. Writing a test for that showed two more faults. A source with named writers had no such outage after a lost site, and now has one of a minute. And a node that closed during any outage saved its last events as if they were on time.

**Tests.** `ReadAgainTest` has live and stored instances, groups, sums, running totals and a hub's rule. Its random cases compare 12 formulas with a run that loses nothing: in 60 seeds, with 14,400 instances, no `met` or `broken` differed. `CoverageTest` shows which events are marked, and `LostSiteTest.aRecordWithATimeInTheStandInsGapIsJudged` shows the mark after a real loss of a site.
`RelocationTest.norIsItCountedAgainWhereItIsSaved` was expected to fail. Its batch now has the mark, as a source's would, and it expects the same verdict.

**Cost.** Format level 10. An instance that [cannot move](../moving-late-matches.md#what-cannot-be-moved) a marked event is `undecided` if one more match could have given its verdict, even if the event is no repeat.

## What an earlier release saved

A model that did not write the fix checked its tests. Both of `RelocationTest` had been given a marked event. With the unmarked one that it had before, `aCaptureThatIsReadAgainAfterALostJournalIsNotMovedBesideItself` got `broken`, where the partial fix gave `undecided`. Earlier releases marked nothing, and the fix took that unknown for "no".

Now each late event that an earlier release saved may be a repeat.

- A journal's commands and snapshots have their own versions. A surviving copy marks the batches that it hands over.
- The store's rows have none, and old commits are applied after the upgrade. So other nodes' late events, there and in checkpoints, now begin with an empty list, which no earlier level wrote.
- A message that was lost before the upgrade may come again after it. So a source whose last entry is of an earlier version marks the late events from before it began.

Turning the mark round, to say "known to be no repeat", would have been less code. But it changes the bytes of samples that are recorded already.

**Tests.** `RelocationTest.norIfAnEarlierReleaseSavedItWithNoMark` has the old input as level 9's bytes. `GoldenJournalTest`, `LateGossipTest` and `SourceTermTest` have one point each.

**Cost.** A count or sum that depends on a late event from before the upgrade can be `undecided`, though nothing was lost. `RelocationTest.soTheyDoIfAnEarlierReleaseSavedThem` shows it, as **old-late-event**.

**Limit.** By `"arrival"`, an earlier release could save a repeat as on time, as told above. Nothing that it saved tells that from a second event, so it counts as one.

### Why no later release can count it rightly

Take a source by `"arrival"` with named writers and no `id`, and `count[0,1d](capture(id == x.id) at b) <= 1` at another node. A capture is saved in epoch 30, and the owner hears of it. Then the journal is lost with its site, and the earlier release saves an equal capture in epoch 74.

- In one run the writer had no answer, and this is the same post. The rule is not broken.
- In the other it had an answer, and this is a second capture. The rule is broken.

The first post's key was only in the lost journal, and the owner holds a match and no key. The batch of epoch 74 has no time but its epoch. So both runs leave the same data, up to a digest that there is nothing to compare with, and whatever a later release decides is false in one of them.

That leaves `undecided`. The control log does know where such a journal ended, so the doubt could be found. But it could not be kept small, by reading:

| way | trouble |
| --- | --- |
| Mark the events of the minute after the loss | Their epochs are sealed, and may be trimmed. Every list of late events, in journals, stores and hubs, takes only what was saved after its last entry, and the restart for the upgrade or any failover has added later ones |
| Add one marked span with no fields, from the loss to the upgrade | It fits those lists. But it stands for any event at any time between, so every verdict that depends on the node's events in that time would be `undecided`, under every rule |

Neither is built. A verdict that the earlier release has already given could not be taken back in any case.
