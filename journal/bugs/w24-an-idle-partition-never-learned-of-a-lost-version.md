# W24: a restored partition whose ledgers were idle never learned of a lost version

Found in a review of the fix for U10.

**How it showed.** It was found by reading. A partition was [put back with its memory](u10-a-restored-partition-judged-by-old-rules.md) and all its nodes, from a copy that was older than a change of rules. That version's `on start` instances
were missing there until a ledger next sent, and for good if all had closed. If the copy was made in the midst of the change, the partition stayed in that attempt, and logged nothing beyond its limit even then.

**Cause.** Hubs showed each other their versions only when an owner needed a further promise. A partition in an open attempt takes a later version elsewhere to be on its way, and waits for partition 0, which had seen that attempt end.

**Fix.** Once the rules have been changed, a hub that has promised nothing new for five seconds repeats its promise to all. One that is in an open attempt then repeats its limit to partition 0, which tells it the outcome again.

**Tests.** `RestoreTest.andSoDoesOneWhoseLedgersHaveAllClosed` and `HorizonTest.aPartitionThatIsPutBackIntoTheMidstOfAChangeLearnsHowItEnded`.

**Cost.** In an idle cluster whose rules have been changed, a packet every five seconds from each hub to each replica of the others. Until the first arrives, the restored partition does not know that it lacks anything.
