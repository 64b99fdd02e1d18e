# W35: a declared event was refused after partition 0 was put back with its memory

Found by a tester of W30's fix, on real processes.

**How it showed.** Partition 0 was put back with its memory to before `refund` was declared. Partition 1 still had that version, but was silent for 8 s. Meanwhile nodes answered refunds with 400, and a Java `Ledger` stopped for good.

**Cause.** Since the fix of [W30](w30-an-event-was-saved-by-an-undone-declaration.md), a process took partition 0 at its word. One that has its memory back does not know that it has lost a version.

**Fix.** Before it refuses an event as not declared, a process asks the leaders of the other partitions too. If one has more declarations, or does not answer, the batch gets 503.

**Test.** `UndoneEventsTest.anEventIsRefusedOnlyIfNoPartitionCanHaveItsDeclaration`.

**Cost.** Such a refusal takes one small request to each partition, and is a 503 while any is away. `GET /v1/schema` has the parameter `partition` for that. No format changed.
