# A sink stopped if it could create `TOPIC.names` but not write it

**Found by.** A model that tested [the fix which added that topic](a-kafka-sink-can-stop-after-a-restore.md).

**How it showed.** A sink with the rights that 0.2.0 needed, and the right to create topics, wrote nothing after the upgrade.

**Cause.** It did without that topic only if it could not list, describe or create it. A refused write failed every transaction.

**Fix.** Once a read or write of that topic alone is refused, the sink warns, and does without it until the connector restarts.

**Test.** `NamesTopicTest` checks which refusals count. The tests' broker has no authorizer, so the whole case ran only in the finder's script.

**Cost.** One failed transaction at each start.
