# H106: a compressed backlog killed the connector

**Found by.** A model that tested Kafka sources at e2d2d397.

**How it showed.** With 48 partitions of 10,000 compressed records each, a connector with 400 MiB died at every start.

**Cause.** A poll returned up to 20,000 records, so a whole fetch of every partition was unpacked before any partition was paused.

**Fix.** A poll returns 100, and the rest of a paused partition's fetch stays packed. Messages beyond three times a partition's share are dropped, and fetched again later.

**Test.** `TopicReadingTest.aCompressedBacklogIsNotUnpackedAllAtOnce`.

**Cost.** More polls; their effect on the highest rate was not measured. [Large messages](large-messages-filled-the-connector.md) needed a further fix.
