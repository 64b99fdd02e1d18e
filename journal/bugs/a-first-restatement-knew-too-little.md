# A `WallClockLedger`'s first restatement leaves an added state unknown

**Found by** a model, on real processes at 266467d7. c0e0b436 does not have it. **Fixed.**

**How it showed.** A ledger is opened, one change declares `up` and `down`, and a second adds their state. The service restates by the manual's recipe, and first calls `event("up")` while it reads its states. The key that is off is then `undecided` where it should be `broken`, and `needsRestate()` is false. A second restatement covers it. That happened in both of two runs. It does not if `event` is called before `beginRestatement`.

**Cause.** `beginRestatement` notes the ledger's types before the service builds its events, so the batch knows only `up`, which it holds. [Since a restatement must know both events](a-resent-restatement-turns-a-new-state-off.md), that is too little. No verdict is false.

**Fix.** `needsRestate()` stays true if the ledger learned of new events while it restated. The manual's loop then restates once more, knowing them.

| option | why not |
| --- | --- |
| name the types that are known at `complete` | another thread may have learned them after the states were read, which could turn a state off falsely |
| ask for a restatement whenever the ledger learns of a type | most new events belong to no state, and `restate(events)` makes a gap of an epoch that has events |

**Cost.** One more restatement, an epoch later, in that case alone.

**Test.** `WallClockLedgerTest.restatingUntilNoneIsNeededCoversEventsThatWereDeclaredSinceTheLedgerOpened` failed before. In the tester's run, repeated once, the key that is off was `broken`.
