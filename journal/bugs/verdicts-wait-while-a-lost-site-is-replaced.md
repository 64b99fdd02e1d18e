# Verdicts waited while a lost site was replaced

Found by the fault check's `site-lost`.

**How it showed.** From `replace` until `accept-loss` nobody answered for a lost site's nodes, so verdicts that needed them waited. That took up to 42 s.

**Cause.** The successor asked for the operator's word, though `lose-site` had given those epochs up already. It could not tell its first start from a second loss of its disks.

| option | why or why not |
| --- | --- |
| the stand-in or the successor goes on with the gap until `accept-loss` | it would throw away events that the ledger could have sent |
| a mark on the successor's disks | a second loss takes it |
| **the control log records where the gap ends** | built. If the verdict log has later epochs than that, the journal was lost again |

**Fix.** The successor has that end recorded, saves the gap and takes events. `status` names the gap until `accept-loss`, as the runbook had it, but nothing waits for that. A journal that an earlier build recovered records its present position as the end.

**Test.** `LostSiteTest.whatNeedsALostNodeDoesNotWaitForTheLossToBeAccepted`, on both cores. It used to expect a verdict while the replaced node's ledger was silent, which only a longer gap could give. It now has that ledger reply, with no `accept-loss`, and expects `met`.

**Cost.** One more record in the control log for each lost journal. Verdicts still wait from when the others get the new deployment file until the new machines run, as they do for any node that is down. So the runbook starts those first.
