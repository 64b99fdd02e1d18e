# A restore that undid an added field made a sink write verdicts twice

**Found by.** A model that tested the fix of W126.

**How it showed.** After a backup, `shop: int?` was added, and 20 sales from Kafka were broken. After the restore, the topic had two verdicts for each.

**Cause.** The sink knew an instance by a digest of its whole trigger. Read again under the backup's rules, the event lacked the field, and passed for another.

**Fix.** A trigger with added fields gets a second entry, for just the fields that the cluster began with. That matches only a verdict of another version of the rules, in an epoch whose source lost nothing. Entries of `TOPIC.history` keep their form.

**Test.** `InstancesTest.aFieldThatARestoreHasUndoneGivesNoSecondVerdict`.

**Cost.** One more entry for each such verdict that is read back.

**A sibling.** A field of a type that was itself added still gave a repeat, since the connector knew only the first rules. It now asks for each verdict's version, and leaves out such a type's optional fields. `anUndoneFieldOfAnAddedEventGivesNoSecondVerdict` shows it.

**Also considered.** To go by the index alone wherever the versions differ would lose an alarm when indexes move unnoticed, as when late events are on time in the second reading.
