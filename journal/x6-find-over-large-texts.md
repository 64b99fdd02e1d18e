# X6: one `find` over large texts killed the node's process

**How it showed.** 200 events each had a text of a million characters. `find --limit 200` for their account filled a heap of 3 GiB.

**Cause.** A search counted its hits and not their bytes, and each hit held its event whole. The process that gathered the nodes' answers also kept every hit of every node until the last had come.

**Fix.** Hits have their long texts cut, as evidence does. A node stops at 1 MiB of hits, and the gathering process keeps only the newest as answers come. To tell which rules a hit triggers, the texts in their tests are cut in the same way. So an event of over 1 MiB now shows its instances too, which it did not before.

**Test.** `CostOfRequestsTest.aSearchCutsLongTextsAndStillKnowsWhatTheyTrigger`.

**Cost.** `find` shows 200 characters of a long text, with its length and digest. `explain` still shows it whole.
