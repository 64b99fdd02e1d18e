# A restore that undid an added event made a sink lose alarms

**Found by.** A model that tested clients and connectors after the fix of [W126](w126-two-verdicts-in-a-sink.md), which brought it in.

**How it showed.** After a backup, an event was declared that the topic already carried. After the restore, the log had 13 `met` and 10 `broken`, and the sink's topic 23 `met` and none `broken`.

**Cause.** The second reading passed those events over, so the others' indexes moved. The sink found a `met` of another version of the rules at each alarm's index, and took it for the same instance.

**Fix.** With the name of each verdict of a topic's event, the sink saves how many types were declared, and a hash of its rule. A verdict of the other kind at that index is left out only if the number of types is the same, and none was declared later. A `broken` one is left out only if, besides, that very rule has changed.

At first the sink did not save those, though the test did, so W126 came back. A model that tested this fix found that. `SinkHistoryTest.aRuleThatARestoreHasUndoneGivesAMetInstanceNoSecondVerdict` now goes through the sink.

**Test.** `InstancesTest.anAlarmIsWrittenIfATopicsSecondReadingMayHaveGivenItsEventTheIndexOfAMetOne`.

**Cost.** A sink compiles each version of the rules that it meets, and asks for the schema twice a second. Where events were declared, or the verdict was written before this fix, it cannot tell, and writes a second verdict.
