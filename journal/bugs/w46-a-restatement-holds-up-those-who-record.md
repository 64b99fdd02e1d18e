# W46: an event that is recorded while `restate` waits is saved in the next epoch

Found by a tester of the fix for W44, on real processes.

**Fixed.** Before W44 such events were moved too, and without the wait.

**How it shows.** One thread restates, and another calls `record` for a sale. The call returns in the next epoch, and the sale is saved there. If the bank has recorded the payment meanwhile, the sale is `broken`.
A source that acts only once `record` has returned is safe. One that reports what has already happened is not.

**Cause.** A restatement needs a whole epoch, and must be true as that begins. So nothing may be recorded between reading the source's state and the next epoch.

**What was tried.** W44's fix replaced an early end of the epoch with this wait, which mends the first kind of source. These were weighed then:

| other way | why not |
| --- | --- |
| save such events in their own epoch, and restate all the same | one of them may have changed a state, and a ledger does not know which events do. The restatement would be false |
| drop the restatement if any came | a busy source would never restate |
| send them in both epochs | they would count twice, and trigger twice |
| ask the source for its state as the next epoch begins | that needs a new call in the client, and a lock that is shared with the source |

**Fix.** The last way, as two calls and not a callback. A callback would take the source's lock while the ledger holds its own, and a source that records under its lock takes them in the other order.
`beginRestatement` waits for the next epoch with no lock. The source then reads its state under its own lock, and completes it. Events may come between the epoch's start and that moment.
They do no harm: every change of that epoch is recorded, and the last event of a key wins. So the restatement need not be the first thing in its epoch, as the cause above assumed.

`restate(events)` stays for sources with one thread, and takes the second way. It no longer holds the ledger while it waits, and an event that comes meanwhile fails the restatement.

**Tests.** `WallClockLedgerTest.anEventThatIsRecordedWhileAnotherThreadRestatesKeepsItsEpoch` and `aBusySourceRestatesAndNoEventMoves`.
