# W27: a reason said that a state was on where it was off

Found by a tester of the clients, on real processes.

**How it showed.** Two nodes were primary in epoch 12, so the rule was rightly `broken`. Its reason also blamed a third, which had been demoted in epoch 10 and whose ledger was three epochs behind.

**Cause.** The reason took a state's last known value to last for ever.

**Fix.** It lasts as far as its node's watermark.

**Test.** `ReasonsTest.aStateIsNotOnInEpochsThatItsNodeHasYetToAnswerFor`.

**Cost.** None.
