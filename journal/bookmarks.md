# Bookmarks: a topic's offsets in the verdict log

**The problem.** A journal that stays in one site takes its topic's offsets with it when the site is lost. The topic is then read again, and times show which messages were judged, but [not for stragglers](bugs/a-lost-site-passed-over-unread-messages.md#a-straggler-then-counted-twice): messages further behind their partition than the stated lateness. They counted twice.

**The choice.** Once a straggler has been taken, the next sealed batch with events carries all the offsets as its **bookmark**. The owner logs that as its checkpoint, in the very record that completes the epoch. The log already kept one checkpoint for each owner, and returned it with the lease. Nodes with sources never used theirs, so the log's records and snapshots did not change.

The second reading passes over a message if its time is judged, and it lies before the bookmark or before the point that times prove.

- Nothing unjudged is passed over. Such a message was read before the seal of a logged epoch. So it went into its own epoch, which is judged, or as a late event into the first open one, which that seal ended.
- Nothing judged counts again. A straggler's epoch has events, so its seal or an earlier one carries a bookmark beyond it. An older bookmark stays true, so a quiet topic sends none.
- The successor's bookmarks replace the one that it inherits. So they never name a lesser offset, or a failover during the second reading would forget it.
- A late message waits until all partitions are read to the bookmark, since it may repeat a judged straggler there.

A new leader does not know what its predecessor took. So it sends one bookmark, and takes each record for a straggler until times have passed `max_ahead` from its start: a second reading believes a stray time that the first did not.

| option | why not |
| --- | --- |
| Make the first reading follow from the times alone | [Tried twice](bugs/a-lost-site-passed-over-unread-messages.md#a-straggler-then-counted-twice): false verdicts, or no seals |
| Commit the offsets to Kafka | A source would need a consumer group and the right to write, and one offset cannot follow the log's last epoch |
| Record them in the control log before each seal | A round trip to another site in the way of the seals, and a history to prune |
| A bookmark in every seal | A few bytes for each partition in each epoch, from every healthy topic |
| Log the bookmark with the next ordinary record | A large record is split, and the log could have the epoch without its bookmark |

All but the first were weighed by reasoning.

**Cost.** No wait. An epoch with a bookmark has a record of its own in the log, with up to about five bytes for each partition. That was not measured. Version 10 of the journal, and the format `bookmark`.

**Limits.** A cluster that loses a site before any bookmark of this release is logged, or that also accepts the loss of that node's partition of the log, has only the times to go by.

**Tests.** `SecondReadingTest`, and `LostSiteTest.aTopicThatIsReadAgainGivesEachMessageOneVerdict` on real servers.
