# A source that had never sealed began afresh

Found by a model, by reading. It is open, as `never-sealed`.

**How it showed.** On real processes, a source named two writers. One posted a payment and a `frozen`, and was acknowledged. The other had not begun, so nothing was sealed. Then the folders of all three replicas were deleted, and the log was kept. The source went on by itself, and `status` named no loss. A later refund had two rules, one of the payment and one of the state, which had `"states": "off"`.

| | the payment | the state |
| --- | --- | --- |
| default | `undecided` | `broken` |
| `--no-past` | `broken` | `broken` |
| `--no-past`, and the folders are kept | `met` | `met` |

**Cause.** Only the log's epochs tell an empty journal that it is not new, and the log hears of no post until its epoch is sealed. So this is the case of [two bad disks](../what-storage-must-assume.md#two-bad-disks) in which no other process had heard. But here that can last for as long as a writer has not begun.

| Sign, weighed but not built | Why not |
| --- | --- |
| The node has had a lease before | So it has after a failover at a first start. That would leave its states unknown with no loss. |
| The log's lease outranks the new leader | Only if the lost journal had a later term than the new one. Both usually have the first. |
| Its folders are younger than the log's | So are those of machines that start late. |
| The log records that the journal has begun, before the first post is acknowledged | That would mend it. It needs a new record in the log's format, and a new source would refuse posts while the log is away. |

**Test.** `LostJournalTest.andOneThatHadSealedNothing` is expected to fail.
