# Rules with several steps send too many messages

**Still open.** Rules with several steps send each at once. With them, `meridian-money` has messages of just over a tenth at full size. No test shows it.

[Where the new core stands at the gate](../the-gate.md#on-real-processes) has the background.
