# W46: an event that is recorded while `restate` waits is saved in the next epoch

Found by a tester of the fix for W44, on real processes.

**Open.** Before W44 such events were moved too, and without the wait.

**How it shows.** One thread restates, and another calls `record` for a sale. The call returns in the next epoch, and the sale is saved there. If the bank has recorded the payment meanwhile, the sale is `broken`.
A source that acts only once `record` has returned is safe. One that reports what has already happened is not.

**Cause.** A restatement needs a whole epoch, and must be true as that begins. So nothing may be recorded between reading the source's state and the next epoch.

**What was tried.** W44's fix replaced an early end of the epoch with this wait, which mends the first kind of source. These were weighed and not built:

| other way | why not |
| --- | --- |
| save such events in their own epoch, and restate all the same | one of them may have changed a state, and a ledger does not know which events do. The restatement would be false |
| drop the restatement if any came | a busy source would never restate |
| send them in both epochs | they would count twice, and trigger twice |
| ask the source for its state as the next epoch begins | that needs a new call in the client, and a lock that is shared with the source |

**Test.** `WallClockLedgerTest.anEventThatIsRecordedWhileAnotherThreadRestatesKeepsItsEpoch` is expected to fail.
