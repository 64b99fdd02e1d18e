# Stored instances took a lost journal's epochs for silence

The simulator showed the first case, in seed 5410084 of the mode `losses`. A model traced it, and found the others by reading for the same mistake. All are in 0.3.0. They were shown in the virtual cluster, and not with real processes.

**How it showed.** A node lost its journal, and ended the lost epochs as a gap. A stored instance then got `met` or `broken`, though an event in that gap would have turned it. Instances in the heap were right.
With the usual settings this takes a rule that looks 600 epochs ahead or more.

**Cause.** The durable path puts one answer together from several questions, and took a node to say the same each time. After a loss it says "unknown" where it once told a fact.

| case | what was overlooked | fix |
| --- | --- | --- |
| A member feeds a key, and is lost before the keeper has asked for that event's fields | `MemberStream` read the matches of that second answer, and not its gap | It passes the gap on |
| A row has heard a state through epoch 100, and the node returns with a gap from 0 to 110 | The node tells only of changes. For it, the key was unknown before epoch 101 too, so the row kept its value | A node tells all its rows of each feed's first gap. A keeper tells the feeds that join a member within a gap |
| The same, and the row is asked again from an earlier epoch, since another member is behind | The owner dropped "unknown from epoch 30 on" as a repeat | `RepeatFilter` goes on from the last value that was repeated |
| A new row's past is answered by a hub that has the values from before the loss, while its keeper stands in the gap | No change would follow. This was not reproduced | `PastSearch` ends such a row with "unknown" |

The second case is the plain one: it takes only that the node starts before its ledger ends the gap, and that the state changed in an epoch that it had saved but not yet told. The mode `losses` seldom meets that, since a node tells of a change within milliseconds.

**Options.**
- The owner could read each gap as "unknown" for states too, in one place. But a gap may be epochs that a journal has dropped, in which its states are known. No value would follow, and the verdict would be `undecided` for no reason.
- Each gap could be told to all rows. A node that ends many epochs as gaps, one by one, would then rewrite all rows for each.

**A trap in the third fix.** A node may forget an epoch as soon as all owners have heard it, and then calls its states unknown. That would look like a loss. So an owner now claims the last epoch that it has heard, and not only the next.

**Tests.** `LostJournalAndStoredInstancesTest`, at a node, a small group and keepers, with an empty and an old disk.

**Cost.** Journals keep one epoch more for stored instances. A session's first gap, or a restart within a gap, visits the rows about that node's states once more. No format has changed.
