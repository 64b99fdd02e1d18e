# H10: sending many small batches again blocked a node's ingest

**How it showed.** An epoch of 60,000 events, one to a line, was saved in a moment. The same request again got 503 after 20 s, each retry queued the same work, and the node took nothing else.

**Cause.** `Admission` put the whole epoch together anew for each batch that it compared with it. The journal's writer also went on with requests that had been answered already.

**Fix.** A request keeps the epoch that it last put together. The writer drops a request as soon as it has been answered with 503. A request that goes back and forth between epochs still needs each put together again. Once that has come to some four million events, it is refused with a 409 that says to send its batches in order. Only the events of those epochs are counted, so one that goes between tiny epochs of two large commands can still hold up its own node for 20 s.

**Test.** `AdmissionTest.anEpochThatIsSentAgainInManyBatchesIsReadOnce` and `aRequestThatGoesToAndFroBetweenLargeEpochsIsRefusedEarlyAndTakenInOrder`.

**Cost.** That refusal, though each of the batches would be acknowledged by itself. A request never gets it if its batches are in order, do not overlap, and each have events or end an epoch.
