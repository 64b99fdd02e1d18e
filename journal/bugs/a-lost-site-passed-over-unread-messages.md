# After the loss of a site, unread messages with earlier times were passed over

**Found by.** The model that fixed [W121](w121-a-source-saved-records-into-a-stand-ins-gap.md), by reading.

**How it showed.** Only in the tests below. A late message whose time lay before the loss was dropped with no sign, even if it was written long after the recovery.

**Cause.** The offsets go with the journal, so the topic is read again. Every record with a judged time was taken for judged.

**Fix.** To seal its last judged epoch, the lost journal must have read each partition until that had passed the epoch by the lateness. `SecondReading` passes over records only that far. With `"cut"`, it also stops at those that were written later. A record beyond is saved as late. The ids of the last judged records are remembered, and a late one waits until every partition has shown those, so a repeat is still dropped.

**Test.** `SecondReadingTest`.

**Still open.** `aLateMessageThatTheLostJournalReadBeforeItsLastSealIsNotSavedAgain` shows it. The lost journal may have read on before that seal, as when another partition was slower. A message there that is later than the stated lateness was then judged, and now counts again as a late event, which raises an alert. So does history that a source with `"cut"` was still catching up on. The topic and the verdict log are the same whether or not such a message was read, if it is no trigger, so one of the two errors must remain, and a repeat is the one that shows. With `--journal sites` no offsets are lost.
