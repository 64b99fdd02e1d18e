# A test waited for a refusal that the documents rule out

**How it showed.** `SmallHeapTest.aFullNodeSaysHowToAbandonARuleAndThatMakesRoom` timed out in 2 of about 60 runs. Its ledger was never refused.

**Cause.** The test fills node `a` with instances that wait for `b`, whose ledger had stopped 59 epochs ahead. Mostly `a` is full after about 45 epochs. But it opens instances in bursts, and now and then
got to 65 first. They then waited for a late ledger, and in that case a node [refuses nothing](mechanisms/limits-and-heap.md): its epochs wait in the journal. So the system did as it promises, and the test's setup was wrong.

**Fix.** The test now ends an epoch at `b` for each one at `a`. Its assertions, load and time limit are as they were.
