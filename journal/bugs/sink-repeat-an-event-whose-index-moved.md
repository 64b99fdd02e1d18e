# sink-repeat: an event whose index moved in a restore gets a second verdict in a sink

**Still open.** It was recorded when restores were built. `InstancesTest.anEventWhoseIndexHasMovedGetsNoSecondVerdict` shows it.

An epoch that an HTTP source had open at the backup is sealed again with other events, so their indexes move.

No sink can mend that alone. Suppose that the topic has `broken` at index 1 with the trigger x, and the restored log has a verdict at index 0 with the trigger x.
Either the event has moved, and the verdict is a repeat. Or the first event was lost with the restore, and this is another with equal fields, which has had no verdict.
The topic and the log are the same in both cases, so a sink that never repeats will sometimes lose an alarm. A `met` verdict does not even have a trigger.

A fix needs a name for each event that survives a restore, such as its source's id, in the journal, the verdict log and each verdict. That has not been tried.

The log itself still judges the time after the backup by the backup's rules, until a later change is applied again (restore-rules). The backup does not hold that change. A sink with `only` has not written
the earlier `met`, and so writes the `broken` that the older rules give.
