# W30: an event was saved by a declaration that a restore had undone

Found by a tester of the operator's tools, on real processes.

This is a hole in the fix of [W20](w20-a-restore-gave-an-events-number-to-another.md).

**How it showed.** Version 2 declared `refund(id)`, and the log was put back to before that. The operator then declared `refund(id, amount)`. Once that was answered,
three banks each sent such a refund and got 200. All three were saved without `amount`, under the undone declaration's code, so the rule that expected them was `broken`.

**Cause.** A process trusted the declarations that it had learnt for as long as they could parse a batch. It took them back only when one of its monitors had another
version, and had compiled it. That left two windows: up to 2.5 s after the change, and for as long as the node was cut off from the log.

**Fix.** Nothing that a node has can tell it of a restore, so it must hear from the log. A process takes an added event only under a lease (`SchemaLease`), which runs for 5 s from when it asked the leader of partition 0
for the declarations. That leader waits 5.5 s before it makes a change that declares an event. So no lease from before a restore is left when a name is declared anew.
Without a lease a process does not refuse an added event either, but answers 503. The events that the cluster started with need none.

| other way | why not |
| --- | --- |
| compare ids with the node's own monitor | closes only the first window |
| ask the log for every request | a round trip and a read barrier in each acknowledgement, and every failover of the log would stop ledgers |
| have every node confirm the change | no event could be added while one node is away |
| wait only just after the log has started | a log that is put back with its memory [does not start anew](u10-a-restored-partition-judged-by-old-rules.md) |

**What it left.** A lease outlasted a restore that brought back other declarations: [W33](w33-a-lease-outlasted-a-restore.md).
The lease needs one of a node's two clocks to run, so a node whose memory and clocks are both put back has the rest of its term again.

**Tests.** In `UndoneEventsTest`: `aNodeThatIsCutOffFromTheLogSavesNothingByAnUndoneDeclaration` and `aChangeThatDeclaresAnEventOutlastsWhatNodesWereToldBeforeIt`. `SchemaLeaseTest`.

**Cost.**

- **Availability** ([P30](p30-added-events-wait-for-partition-0.md)). A batch with an added event gets 503 once its process has not reached a leader of partition 0 for 3 to 5 s, or at once if it has taken none for 5 s. Its ledger's later batches wait behind it. Before, only a process that had just started did that.
- A change that declares an event takes 5.5 s longer, and must be sent again if the leader fails meanwhile.
- A process that takes added events makes one small HTTP request to that leader every 2 s. The first such batch after 5 s without one waits for the answer.
- `GET /v1/schema` has the parameter `unless`, so that a renewal does not carry the schema. No format changed.
