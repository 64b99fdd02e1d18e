# After the loss of a site, unread messages with earlier times were passed over

**Found by.** The model that fixed [W121](w121-a-source-saved-records-into-a-stand-ins-gap.md), by reading.

**How it showed.** Only in the tests below. A late message whose time lay before the loss was dropped with no sign, even if it was written long after the recovery.

**Cause.** The offsets go with the journal, so the topic is read again. Every record with a judged time was taken for judged.

**Fix.** To seal its last judged epoch, the lost journal must have read each partition until that had passed the epoch by the lateness. `SecondReading` passes over records only that far. With `"cut"`, it also stops at those that were written later. A record beyond is saved as late. The ids of the last judged records are remembered, and a late one waits until every partition has shown those, so a repeat is still dropped.

**Test.** `SecondReadingTest`.

## A straggler then counted twice

The lost journal may have read on before that seal, as when another partition was slower. A message there that is later than the stated lateness was then judged, and counted again as a late event. So did history that a source with `"cut"` was still catching up on. With `--journal sites` no offsets are lost.

**No second reading can mend that.** Take a partition with a tick at 7 s and then a payment at 4 s, and a log that has judged 5 s. The lost journal sealed either before it read the payment or after. A payment is no trigger, so the topic and the verdict log can be the same in both runs. It must count in one, and not in the other.

**What was tried.** Two changes of the first reading were built, so that only one of those runs could happen.

| change | result |
| --- | --- |
| Take such a message only once its partition's progress, less the lateness, is sealed. It is then never judged early. | The records that a producer kept during an outage are such messages, and were no longer in time. Three cases of `UnseenTopicTimeTest` failed for that, so an ordinary outage would give false verdicts. |
| Let no seal end between such a message's epoch and that progress. | With one message 3 s late in each post and a lateness of 2 s, these spans overlap. None of five minutes of traffic was sealed. |

So the offsets have to leave the site. See [bookmarks](../bookmarks.md), which fixed this.
