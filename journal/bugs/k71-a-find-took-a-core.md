# K71: a reader's `find` took a core at every node

A model listed it among the [limits that only the journal had](limits-that-only-the-journal-had.md#want-of-processor-time-or-of-pacing).

**Cause.** An inquiry read for its whole 2 s, however short the monitors were of processor time.

**Fix.** While a process's threads wait for cores (`CoreWaits.hasRoom`), an inquiry rests for 200 ms after each 50 ms of work. A fixed share was not chosen, since it would shorten every search on an idle machine too.

**Test.** `InquiryQueueTest.aLongInquiryLeavesMostOfItsCoreToTheMonitorsOnlyWhileTheyLackTime`: 400 ms of work in 2 s, where it was 2,000.

**Cost.** On a full machine, `find`, `explain` and the console's lists read a fifth as far before they say that they stopped early.

## Still open

The shortage is sampled once a second, so an inquiry that causes it runs freely until then. Inquiries of under 50 ms never rest, however many follow each other. The effect on the delay of verdicts was not measured.
