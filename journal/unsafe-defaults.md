# Unsafe defaults

A model read the manual at 67d68aa7, and listed 28 places where it admits a wrong result, a loss or a leak under a default or its own recipe. Another model judged each. A third [checked the rows that say *no design*](#the-independent-check), and several do not hold as they stand.

*No design* means that two runs give every process the same input, and need different answers. *Loud* means that nothing is wrong or lost, and an alert pages. *Open* is neither mended nor proved.

| | what was admitted | outcome | why, or where |
| --- | --- | --- | --- |
| 1 | A line that is later than the lateness gives a false verdict, and only a ticket | No design. The alert is mended | [The proof](bugs/late-event.md#why-no-design-can-do-better). `lateness` has no default. `ObligoEventsLate` now pages, as the false break does |
| 2 | A dropped post is sealed over | Mended for a steady writer, unless it seems to have stood still. No design for a writer with no rhythm. Mended for [a refusal that died with its process](bugs/a-refusal-died-with-its-process.md) | [K2](bugs/k2-a-short-hole-was-sealed-as-empty.md), and its regressions [default-1](bugs/default-1-a-polling-shipper-earned-an-excuse.md) and [default-3](bugs/default-3-a-tick-after-delayed-records-left-a-gap.md). A writer with no rhythm leaves the bytes of a healthy run |
| 3 | Kafka with no `ticks` learns to excuse pauses | Mended | [K7](bugs/k7-a-habit-excused-dropped-records.md). Checked by reading: `PartitionHoles` learns no long pause. A topic of long bursts has gaps until it says `"ticks": false` |
| 4 | The default `max_outage` suits only Kafka's Java client | Mended with ticks, which the guide uses. Without, left as it is for an outage that the connector saw, and no design for any other | K7. With no ticks, a producer that drops records in a short outage leaves the bytes of an idle one |
| 5 | With no `id`, a post that is sent again is saved twice | Mended where the node sees a fault, by arrival and [with times](bugs/a-post-that-lost-its-answer-counted-twice.md). No design where it sees none | [Below](#posts-with-no-id). A key that was implied by the bytes [dropped acknowledged posts](bugs/default-2-twin-posts-were-dropped-as-repeats.md), and is gone. The example by arrival now has an `id` |
| 6 | By arrival, a post is held up unseen | No design | [The proof](bugs/arrival-paused-relay.md#why-no-design-can-do-better). It equals an event that happened later. `time` has no default |
| 7 | The recipe's `forget_after` of 3 s | Mended | It is an hour, with the default `retry`, and the recipe's writer ends with `last=true`. `"any"` keeps [its assumption](bugs/blind-spots.md) |
| 8 | `backtest` takes a short file for complete | Mended | W325, checked by `TraceTest`. [States were left](bugs/backtest-knew-states-before-a-writer-began.md), and are mended too |
| 9 | Whole disks are put back with no `lost_until` | No design | [It equals a power cut](seals-that-were-guesses.md#what-no-process-can-tell). A default of "now" would make each restart a gap. The recipe sets it, and `restore` needs none |
| 10 | The README's and the tutorial's rule has no margin for two clocks | Mended | Both have `once[0,1s]`. No design knows two writers' clocks, so the margin is the rule's. **Open:** `check` does not warn of states, counts or sums |
| 11 | A restore finds no record of later changes of the rules | Left as it is | [A stale record equals one of a cluster that had no later change](rules-after-a-restore.md#finding-the-versions). With `--url` the only record is in the cluster. Every restore prints the last version that it found, and what to do |
| 12 | A sink's first verdict stands after a restore. A consumer may see one twice | No design | A message cannot be unread, and a second verdict would break "exactly one". `isolation.level` is the consumer's, and the recipe sets it |
| 13 | An upgraded source by arrival can count a post twice | **Open** | [The earlier release kept nothing that tells](bugs/read-again-counts-twice.md#why-no-later-release-can-count-it-rightly). `undecided` for all that time is possible, and is not built |
| 14 | The example of a deployment has one site | Mended | It has three, and so `--journal sites`. One site stays legal, since no design outlasts the loss of all copies |
| 15 | Records of undeclared types are dropped, with no alert | The alert is added. The rest is **open** | `ObligoRecordsPassedOver` fires if a node has never saved an event, or abruptly saves none. One renamed type among several equals a log line that no rule reads. The answer and `status` count them, and near misses are refused |
| 16 | A cluster of 0.2.0 deletes verdicts at half a disk | Left as it is | That is a stored setting, and the default is to keep all. Overriding it would fill the disks of those who chose it. The changelog has the step, and a deleted cursor is refused. A full disk is loud |
| 17 | Two ordinary faults stop a replica set | **Open** | A known issue, K72 |
| 18 | A node that is away fills journals | **Open** | A known issue, K94. It is loud meanwhile |
| 19 | One bad record halts a partition or a shipper | Loud | To go on gives up an event, so that needs the user's word: `skip`, or `"bad": "gap"`. `ObligoVerdictsHeldUp` pages |
| 20 | A `WallClockWriter` that stops holds its node | Loud. No design | A stopped writer equals one that is cut off with a backlog. One that is scaled away now ends with `close(last=True)`, and one that is taken out is given up (H310) |
| 21 | Evidence goes after ten minutes | Left as it is | No verdict depends on it, and each `broken` keeps its trigger and reason. `ObligoLateMatch` reports a defect and pages at once, but ten minutes are short for that: raise `journal_retention_epochs` |
| 22 | `accept-loss` gives up more than it must | **Open** | Known issues, K30 to K32 |
| 23 | `ops/alertmanager.yml` pages nobody | Mended | Alertmanager refuses it until it has addresses (`ShippedRoutesTest`). No design reaches the `group_interval` of a user's own file |
| 24 | A backup holds secrets in the clear | **Open** | No wrong result or loss. Encryption is a feature. Forging with `digest_secret` is K69 |
| 25 | A client accepts a revoked certificate | No design | [A client that has no list cannot know](bugs/the-python-client-accepted-a-revoked-key.md). Whoever has the key would not send one |
| 26 | The alerter sends evidence with no credentials | **Open** | No wrong result or loss. Credentials are a feature. The example now uses `https://` |
| 27 | `--by` is not checked | **Open** | No wrong result or loss. A token has a role and no person, so a check is a feature |
| 28 | A machine has the whole folder of 0.1.0 | No design | A key that was copied cannot be taken back. Only a new authority and new tokens help |

## Posts with no id

Two equal events and one post that is sent twice can be the same bytes at the same moments. To drop the second loses an acknowledged event, and to keep it may count one twice.

| option | outcome |
| --- | --- |
| Refuse a post that has no id and no key | Not built. It stops every such shipper at the upgrade, and some drop what gets status 400 |
| Take equal bytes for a repeat, always or just after a fault, and leave a gap | Not built. A true twin would be acknowledged, and its instance never judged |
| Save it again, and leave a gap | Not built. Events in a gap still count, so `count <= 1` would be `broken` |
| Take equal bytes from one writer for a repeat if they hold several times | Built, and taken out again. "Time does not pass twice" was a wrong guess: workers share a name or an address, and coarse times |
| With times, save equal bytes again with the mark "may be a repeat" | [Built](bugs/a-post-that-lost-its-answer-counted-twice.md) for equal events around a fault. A count is then `undecided` in both runs |
| By arrival, mark what comes in an outage as a possible repeat | Kept. Such events were late already, and the mark existed. A count or sum that depends on one is `undecided` |

What is left is an answer that is lost with no fault that the node sees. A repeated trigger also starts a second instance.

**Tests.** `EventPostsTest.withNoIdOrKeyTwinPostsAreBothSaved` and `CoverageTest.byArrivalAPostWithNoKeyMayBeARepeatInAnOutage`.

## The independent check

A model that wrote none of this checked the table at 6b0685cc, in one short pass. It read the arguments and their proofs, and ran only its own finds on the real programs. Three of those, default-1 to default-3, were regressions of these fixes. Nobody else has checked their cures.

The arguments of rows 1, 6, 12, 20, 25 and 28 hold. That of row 9 holds if a full power cut may leave no gap, which for writers that are not exact is a choice of cost. These rows said *no design* and claimed too much, so their outcomes above are corrected. Of the designs below, those of rows 2 and 5 have since been built.

| row | what the check found |
| --- | --- |
| 2 | The process that refused a post did see it. It could give a final 400 or 413 only once the leader has saved the doubt, and 503 otherwise. And to excuse a writer that stood still is a choice, since a shipper with a full buffer looks the same |
| 4 | The connector saw the outage, so a gap for every outage at a topic with no ticks is safe. The default `max_outage` is a choice |
| 5 | No design gives both runs a definite count, but the mark "may be a repeat" avoids a false one. The option that was kept lost events |
| 11 | No design can know of the change. But `restore` could demand the operator's word when it finds no newer record, as it does for tokens |
| 13 | The row itself names a design with no false verdict: `undecided` |
| 15 | A list of the types to pass over would tell a renamed type from an unread line. So would an alert when one type stops as another starts. The new alert is a ticket, and misses a renamed type at a node with under 1,000 events an hour |

It also read the assertions that were removed, and found no test disabled, deleted or weakened with no reason given. It noted two losses of cover. No test demands that a topic whose producer fills one partition after another has no gap under the defaults. And the fault check takes `restatements_from` from the system's own reply, so it would miss one that is too high. It did not read the simulator's excuse for a shared partition in df7ca39f.
