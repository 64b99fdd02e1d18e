# H52: a successor's instances of a hot key shared no obligations

Found by a tester of the fixes for small heaps, on real processes, beside [H50](h50-candidates-had-no-share.md).

**How it showed.** Through a restart, an owner's live heap went from 67 to 378 MiB, and its ledger was refused.

**Cause.** An obligation serves its own epoch and later ones, and only a key's latest was offered for sharing. A successor opened its epochs newest first, so each instance asked by itself, and kept its own copy of the key's past as evidence.

**Fix.** Instances that are older than a key's latest obligation share in a second table. A successor opens its epochs in runs that double in length, the newest run first and each in ascending order.
We did not let an obligation reach back to earlier epochs instead, since the journals may have dropped what it would read.

**Test.** `HotKeyFailoverTest.aSuccessorsInstancesShareObligationsAsItsPredecessorsDid`. Its successor weighed 13 times as much as its predecessor, and must now weigh less than twice as much.

**Cost.** An epoch may wait for twice as many others as before to be opened. Each run begins with an obligation of its own, so a successor still holds more than its predecessor: 108 MiB against 70 to 94 in the tester's runs.
How much more depends on timing. With 5,000 other events in each of the owner's epochs, its live heap went from 65 to 200 MiB and stayed there; in a heap of 500 MiB it went from 71 to 139, and was back at 70 within 20 s.
With no other events it went from 63 to 108, and with 15,000 from 66 to 91. Those are single runs on shared cores, with no refusal, death or wrong verdict. The likely cause is that an old obligation is released once its readers so far are answered, so an epoch that opens after that asks anew.
A successor whose room was nearly full may therefore refuse its ledger until some instances end.
