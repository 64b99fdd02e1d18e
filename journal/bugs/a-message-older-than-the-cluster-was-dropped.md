# A new Kafka message whose time was before the cluster was dropped in silence

**Found by.** A model that tested Kafka sources at 67d68aa7.

**How it showed.** Five messages whose times were five hours behind got no verdict, and `status` showed nothing. Over HTTP they were late events.

**Cause.** A record from before the first epoch was always taken for part of the topic's past.

**Fix.** It is so only until its partition has passed the first epoch by the lateness. After that it is late, like any other.

**Also considered.** Kafka's timestamp would make late events of all the earlier records of a history that is written in one go.

**Test.** `DroppedRecordsTest.aRecordFromBeforeTheClusterIsLateOnceItsPartitionHasGoneOn`.

**Cost.** A record from before the cluster that is sent again long after its start is now judged, as a late event.
