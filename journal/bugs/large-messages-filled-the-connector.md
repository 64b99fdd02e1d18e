# A backlog of large messages filled the connector's heap

**Found by.** The model that fixed [H106](h106-a-compressed-backlog.md), by reading.

**How it showed.** With 24 partitions of five messages of 8 MiB, the connector of e2d2d397 ran out of its 400 MiB three times in 29 s. It now reads them in 24 s.

**Cause.** A poll unpacked 100 messages whatever their size, and every partition kept at least one.

**Fix.** `RationedValues` ends a poll after 4 MiB. Nothing more is polled while the buffers hold 32 MiB, or with many partitions up to an eighth of the heap, and they are dropped if partitions that wait have taken that room. The searches for a first offset and for replaced messages unpack one message at a time.

**Test.** `TopicReadingTest.aBacklogOfLargeMessagesTakesBoundedRoomAndStarvesNoPartition`.

**Cost.** What is dropped is fetched again.

**Also considered.** One message to a poll would pay a poll's overhead for each small message too.
