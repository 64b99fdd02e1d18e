# A surviving copy hid the time that a lost site had watched

Found by a model that tested the operator's tools at 00813cf4.

**How it showed.** A source's journal had two seats in one site, and the third in another. That site was cut off, acknowledged 20 payments, and was lost. After `lose-site` and `replace` there was no gap, and all 20 right refunds were `broken`.

**Cause.** The gap was made to reach the present only if the log had epochs that the journal lacked. With a survivor, and no other node sending, it had none.

**Fix.** An HTTP source ends all time up to the present as a gap whenever a stand-in has recorded the loss. Two seats that were lost and replaced in turn have no stand-in, and leave no gap.

**Tests.** `LostSiteTest.aSourceWithASurvivingCopyEndsTheLostTimeAsAGap`.

**Cost.** None.
