# W308: one record from the future sealed the backlog behind it

**Found by.** A model that tested Kafka sources at 67d68aa7.

**How it showed.** A record that was 100 s ahead halted its partition for 40 s. When it was taken, the node sealed up to the present, and 20 to 45 paid sales were `broken`.

**Cause.** A time in the future counted as the present, though the record had been written 40 s before. It was known for a stray only if it led one of the next 100 records by at most 50 s.

**Fix.** Both thresholds are gone. A time in the future shows the present only if nothing waits behind it. Otherwise it shows the time up to which the partition is known to be read, which `ReadTimes` takes from the ends that the connector reports. A leap is judged by all the records after it in its post.

The 50 s were there because a stray is saved early, and its id could be forgotten before its time came. A topic's id now lasts while its epoch is open, as one of a post does.

**A mistake on the way.** The second of two strays in a row was believed, since the first had moved the partition to the very time that contradicted them. The old code did so too.

**Also considered.** If a time in the future never counted while messages wait, a sole producer whose clock is over `max_ahead` fast would stop its node for good.

**Tests.** Four in `DroppedRecordsTest`, from `recordsFromTheFutureSealNothingThatWaitsBehindThem` on. The simulator of sources has the fault `WRITE_FROM_THE_FUTURE`.

**Limit.** Strays that fill a whole post, and are read only after their own time, are believed. The records behind them are then later than the lateness.

**Cost.** A part with a leap is sorted once. The journal is read for a record whose open epoch has ids that have expired.
