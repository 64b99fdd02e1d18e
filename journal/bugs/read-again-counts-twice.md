# read-again-counts-twice: after a lost site, one message can count twice for another node's instance

**Open.** Found by a model that did not write the sources, by reading, and shown in virtual time. The loss of the site itself was not run.

**How it shows.** `count[0,100](capture(id == x.id) at b) <= 1` is `broken`, with "capture at +30, +74", though there was one capture. The right verdict is `undecided`.

**Cause.** A node answers its peers as soon as it has sealed an epoch, and the verdict log hears of that epoch [a little later](a-surviving-copy-stranded-its-unsealed-events.md#events-that-it-had-sealed). If all copies of its journal are lost in between, its topic is read again from the first epoch that the log lacks, and those messages are saved as late. An instance at another node keeps the match that it had heard, and counts the late one too. So it takes a rule that counts, a window that is still open when the site returns, and a message from the last moments before the loss, or from a time in which its node was cut off from the log. A post that was sealed, and whose writer sends it again after the loss, should do the same.

**What is fixed.** [Moving late matches](../moving-late-matches.md) had spread this to windows that ended before the return, since it put the second match beside the first. It now moves no counted event across a gap that the instance reads. A window that ends between the message and the gap has none to read, and is still exposed if something else keeps its instance open.

| a whole fix | why it was not built |
| --- | --- |
| Give such an event a range of times | Every trigger that is read again would be `undecided`, and so would every `eventually` that it meets |
| Doubt a count that has a match in a late event's own epoch | A busy key always has one, and a folded instance no longer knows |
| Mark the late events that may be repeats, and doubt the totals that they raise | It looks right, but changes the journal, the frames and the stored lists, and there was no time to test that |

**A way round.** With `--journal sites`, no topic is read again.

**Tests.** `RelocationTest.aCaptureThatIsReadAgainAfterALostJournalIsNotMovedBesideItself`, and the one after it, which is expected to fail.
