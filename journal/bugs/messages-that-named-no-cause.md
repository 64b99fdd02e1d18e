# Messages that named no cause, or a wrong one

A model found most of these by following the manual at `67d68aa7`, as a payments team would.

| what it showed | cause | fix | test |
| --- | --- | --- | --- |
| A shipper's bad value was only on "line 1" | A line of a post is no place in a log | The complaint gives the record's time as it was written. It gives neither its id nor the value | `TraceTest.aBadRecordIsNamedByItsTime` |
| A renamed event hid among the ticks that were passed over | Only hashes of the types were kept | `status` names the last 20. A new leader begins with none | `BadRecordsTest.theStatusNames…`, `StatusTextTest` |
| `backtest` left most verdicts `undecided` after a deploy | One writer's file ended, and the summary gave only a time | It names the file, and what to do | `TraceTest.aWritersFileThatEndsEarlyIsNamed` |
| A replica "is at gate" | `status` printed the phase's name | It says what the replica waits for | `StatusTextTest` |
| `--since 23:00` printed nothing after midnight | A time of day was always today's | A start that has yet to come is yesterday's | `TypedTimeTest` |
| The alerter printed `ClosedByInterruptException` | A refused cursor interrupts the thread that saves the file | That is no failure to save, and is not reported | none, since it is a race |
| `check --plan` said that all nodes keep a look-back (K57) | It was older than [trimming each journal](../trimming-each-journal.md) | It speaks of the journals that the rule reads | `PlanTextTest` |
| `bench` reported 47 cores on four (K64) | By reading: a busy process misses samples, which widens the time measured, and that was divided by the steady part's length | The time is scaled to that length | `GaugeTest` |

The manual now also says which instances get no verdict after a restore, and how `backtest` orders equal times.

**Cost.** `--since` can no longer name a later time of today without its date.

## Checked again

A model then tried these on real processes: the bad values, the types passed over, the file that ends early, `--since`, the alerter with another cluster's cursor, a writer that starts while the cluster is down, `up` with a source taken out, and `--revoke --keep`. It did not get a replica to wait at its gate.

One was not mended. A complaint showed a bad text, but no bad number or truth value, such as 1.234 in a `decimal(2)`. It does now, as `MappingTest` checks. The run also showed that [`status` gave up too soon](status-gave-up-behind-silent-processes.md).
