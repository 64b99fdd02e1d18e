# A backlog of large messages filled the connector's heap

**Found by.** The model that fixed [H106](h106-a-compressed-backlog.md), by reading.

**Cause.** A poll unpacked 100 messages whatever their size, and every partition kept at least one.

**Fix.** `RationedValues` ends a poll after 4 MiB. Nothing more is polled while the buffers hold 32 MiB, and they are dropped if partitions that wait have taken that room. The searches for a first offset and for replaced messages unpack one message at a time.

**Test.** `TopicReadingTest.aBacklogOfLargeMessagesTakesBoundedRoomAndStarvesNoPartition`.

**Cost.** What is dropped is fetched again.

**Also considered.** One message to a poll would pay a poll's overhead for each small message too.
