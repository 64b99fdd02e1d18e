# K46: a bad line at the end of a post left a gap, though it was corrected

Found by a model that [attacked the signs of loss](../attacking-late-matches-and-signs-of-loss.md). **Mended where the source's `id` is a list.**

**How it showed.** A post with one bad field got status 400. The writer mended the record and sent it again, and its epoch still ended as a gap.

**Cause.** A corrected line was known only by the good record that followed it.

**Fix.** If only its fields are bad, the line is known by its type, its id and its time. With an `id` that is a list, a second record with that type and id would be dropped as a repeat. So the one that is saved accounts for all that the refused one could have added, and nothing new is guessed.

**The nearest runs with a loss** all keep their gap:

| what comes instead, or was refused | why |
| --- | --- |
| A record of the same time with another id or type | It is another event |
| The same id where that is one pointer | Different events may share it, and only the fields tell them apart. They are what was bad |
| A second bad line, a good record, or a part that was not read | The returned record says nothing of them |
| Further members on its line, with no `{` | They may be what is left of another record. The first fix missed this, and a model got a false `broken` from it on real processes |
| A line that is cut short, or has two ids | The 7 that was read may have been 73 |

**Tests.** `DoubtsTest.unlessARecordOfItsTypeAndTimeHasAnIdThatNoOtherEventHas` fails without the fix, and the two after it have the runs above. `RefusedPostsTest.aLoneBadRecordLeavesNoGapOnceOneWithItsIdIsSaved` shows it over HTTP.

**Cost.** One more mark for each record that is saved while a refusal is in doubt. No format changes.

**What is left.** With no such id, a corrected line and another record of the same time are the same to the node, so no fix is possible. `BlindSpotsTest` (lone-bad-line) and `DoubtsTest.aLoneBadLineIsAGapWhateverFollows` are the two runs. The gap also stays, with no such proof, for a source with `events`, for several bad lines, and for a post that another process refused.
