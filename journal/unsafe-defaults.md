# Unsafe defaults

A model read the manual at 67d68aa7, and listed 28 places where it admits a wrong result, a loss or a leak under a default or its own recipe. Another model judged each. **Nobody else has checked this table yet.**

*No design* means that two runs give every process the same input, and need different answers. *Loud* means that nothing is wrong or lost, and an alert pages. *Open* is neither mended nor proved.

| | what was admitted | outcome | why, or where |
| --- | --- | --- | --- |
| 1 | A line that is later than the lateness gives a false verdict, and only a ticket | No design. The alert is mended | [The proof](bugs/late-event.md#why-no-design-can-do-better). `lateness` has no default. `ObligoEventsLate` now pages, as the false break does |
| 2 | A dropped post is sealed over | Mended for a steady writer. No design for the rest | [K2](bugs/k2-a-short-hole-was-sealed-as-empty.md). A writer with no rhythm leaves the bytes of a healthy run, and so does [a refusal that died with its process](writers-and-watermarks.md#what-no-design-can-know) |
| 3 | Kafka with no `ticks` learns to excuse pauses | Mended | [K7](bugs/k7-a-habit-excused-dropped-records.md). Checked by reading: `PartitionHoles` learns no long pause. A topic of long bursts has gaps until it says `"ticks": false` |
| 4 | The default `max_outage` suits only Kafka's Java client | Mended with ticks, which the guide uses. No design without | K7. With no ticks, a producer that drops records in a short outage leaves the bytes of an idle one |
| 5 | With no `id`, a post that is sent again is saved twice | Partly mended. No design for the rest | [Below](#posts-with-no-id). The example by arrival now has an `id` |
| 6 | By arrival, a post is held up unseen | No design | [The proof](bugs/arrival-paused-relay.md#why-no-design-can-do-better). It equals an event that happened later. `time` has no default |
| 7 | The recipe's `forget_after` of 3 s | Mended | It is an hour, with the default `retry`, and the recipe's writer ends with `last=true`. `"any"` keeps [its assumption](bugs/blind-spots.md) |
| 8 | `backtest` takes a short file for complete | Mended | W325, checked by `TraceTest`. [States were left](bugs/backtest-knew-states-before-a-writer-began.md), and are mended too |
| 9 | Whole disks are put back with no `lost_until` | No design | [It equals a power cut](seals-that-were-guesses.md#what-no-process-can-tell). A default of "now" would make each restart a gap. The recipe sets it, and `restore` needs none |
| 10 | The README's and the tutorial's rule has no margin for two clocks | Mended | Both have `once[0,1s]`. No design knows two writers' clocks, so the margin is the rule's. **Open:** `check` does not warn of states, counts or sums |
| 11 | A restore finds no record of later changes of the rules | No design | [A stale record equals one of a cluster that had no later change](rules-after-a-restore.md#finding-the-versions). With `--url` the only record is in the cluster. Every restore prints the last version that it found, and what to do |
| 12 | A sink's first verdict stands after a restore. A consumer may see one twice | No design | A message cannot be unread, and a second verdict would break "exactly one". `isolation.level` is the consumer's, and the recipe sets it |
| 13 | An upgraded source by arrival can count a post twice | No design | [The earlier release kept nothing that tells](bugs/read-again-counts-twice.md#why-no-later-release-can-count-it-rightly). `undecided` for all that time is possible, and is not built |
| 14 | The example of a deployment has one site | Mended | It has three, and so `--journal sites`. One site stays legal, since no design outlasts the loss of all copies |
| 15 | Records of undeclared types are dropped, with no alert | The alert is added. No design for the rest | `ObligoRecordsPassedOver` fires if a node has never saved an event, or abruptly saves none. One renamed type among several equals a log line that no rule reads. The answer and `status` count them, and near misses are refused |
| 16 | A cluster of 0.2.0 deletes verdicts at half a disk | Left as it is | That is a stored setting, and the default is to keep all. Overriding it would fill the disks of those who chose it. The changelog has the step, and a deleted cursor is refused. A full disk is loud |
| 17 | Two ordinary faults stop a replica set | Issue 75 | K72 |
| 18 | A node that is away fills journals | Issue 77 | Loud meanwhile |
| 19 | One bad record halts a partition or a shipper | Loud | To go on gives up an event, so that needs the user's word: `skip`, or `"bad": "gap"`. `ObligoVerdictsHeldUp` pages |
| 20 | A `WallClockWriter` that stops holds its node | Loud. No design | A stopped writer equals one that is cut off with a backlog. One that is scaled away now ends with `close(last=True)`, and one that is taken out is given up (H310) |
| 21 | Evidence goes after ten minutes | Left as it is | No verdict depends on it, and each `broken` keeps its trigger and reason. `ObligoLateMatch` reports a defect and pages at once, but ten minutes are short for that: raise `journal_retention_epochs` |
| 22 | `accept-loss` gives up more than it must | Issue 78 | K30 to K32 |
| 23 | `ops/alertmanager.yml` pages nobody | Mended | Alertmanager refuses it until it has addresses (`ShippedRoutesTest`). No design reaches the `group_interval` of a user's own file |
| 24 | A backup holds secrets in the clear | **Open** | No wrong result or loss. Encryption is a feature. Forging with `digest_secret` is K69, in issue 78 |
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
| Take equal bytes from one writer for a repeat if they hold several times | Kept. Time does not pass twice. The number of events is part of the key, so a post that is sent again after a new declaration is saved |
| By arrival, mark what comes in an outage as a possible repeat | Kept. Such events were late already, and the mark existed. A count or sum that depends on one is `undecided` |

What is left is a post of one time, a post that is sent again in other parts, and by arrival an answer that is lost with no outage. A repeated trigger also starts a second instance.

**Tests.** `EventPostsTest.withNoIdOrKeyAPostOfSeveralTimesIsKnownByItsBytes` and `CoverageTest.byArrivalAPostWithNoKeyMayBeARepeatInAnOutage`. **Cost.** Each such post keeps one id for `repeats_within`, as one with a key does.
