# W121: a source saved records into a stand-in's gap

Found by a model that tested the loss of a site at e2d2d397.

**How it showed.** After `lose-site`, `replace` and `accept-loss`, 549 of 906 acknowledged records got no verdict.

**Cause.** The stand-in had told the log that those epochs had no instances. A ledger's journal saves that gap before it answers, but a source began at once, on an empty journal.

**Fix.** A source begins only once the journal has saved the gap, so older records are late. Over HTTP the gap reaches the present, since the lost journal may have acknowledged records beyond the stand-in's last epoch.

That alone was tried for Kafka and taken back: the offsets went with the journal, so the whole topic would be judged again as late. The stand-in now has the control log record where its gap begins, before it logs any of it. The source passes over messages from before that.

**Tests.** `LostSiteTest.aRecordWithATimeInTheStandInsGapIsJudged`, and `aTopicThatIsReadAgainGivesEachMessageOneVerdict`, which has no real broker.

**Cost.** Writers get 503 until the loss is accepted. The format `control-log` has a new record. Unread messages with a sealed time [were passed over](a-lost-site-passed-over-unread-messages.md) too.
