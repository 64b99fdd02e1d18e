# A restore lacked Kafka's settings for a topic that was added after the backup

Suspected by a model that read the code at 67d68aa7, and confirmed by reading.

**How it showed.** A restore brings back later versions of the rules, with their nodes. The file that such a node's `properties` names was in no backup. So its topic was not read, and neither `pack` nor the next backup could succeed.

**Fix.** `restore` copies each missing file from the old cluster's folder. If that is gone, it says which file to put where.

**Test.** `DataFolderTest.kafkasSettingsThatABackupLacksAreTakenFromAnOlderFolder`.

**Cost.** None.
