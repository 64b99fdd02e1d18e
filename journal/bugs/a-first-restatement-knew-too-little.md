# A `WallClockLedger`'s first restatement leaves an added state unknown

**Found by** the tester atk-last, on real processes at 266467d7. It is open, and c0e0b436 does not have it.

**How it showed.** A ledger is opened, one change declares `up` and `down`, and a second adds their state. The service restates by the manual's recipe, and first calls `event("up")` while it reads its states. The key that is off is then `undecided` where it should be `broken`, and `needsRestate()` is false. A second restatement covers it. That happened in both of two runs. It does not if `event` is called before `beginRestatement`.

**Cause.** `beginRestatement` notes the ledger's types before the service builds its events, so the batch knows only `up`, which it holds. [Since a restatement must know both events](a-resent-restatement-turns-a-new-state-off.md), that is too little. No verdict is false.

**Left to try.** Let `needsRestate()` be true once the ledger knows more types than its last restatement did. Nothing was built.

**Test.** `WallClockLedgerTest` (first-restatement) is marked as a known bug.
