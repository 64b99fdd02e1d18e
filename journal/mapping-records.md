# From records to events

**The problem.** Tried as a payments team would, a source refused most of what such a team has: records with no type, legs in a list, a member named `type`, `"id": "12"`, times with no zone, and gzip. A changed field in 500 messages took 500 `skip` commands, and a writer that was scaled away made every verdict `undecided` until an operator came. [The manual](../docs/mapping.md#make-events-of-records) has the settings that answer this. This entry has the decisions behind them.

## One mapper

`RecordMapper` asks a `RecordValues` what pointers find. JSON gives it a tree of only the parts that some pointer leads to, read in one pass, and a table gives it a row. Posts, messages and files all go through it, and then through the `RecordMaker` and `Batcher` of plain records. Another format needs only to become one JSON object, or to implement those three methods.

## Several events from one record

| Against | What was chosen, and why |
| --- | --- |
| ids | An event's id is the record's, with its type and the number of events of that type before it. Two equal legs both count, and a repeat of the record drops both. The first has the id that a plain source would give, so a source can gain `events`, or an entry for another type, while ids are remembered. Numbering by entry would have saved a resent record twice after any such edit. |
| an `id` of one pointer | Refused beside `events`. That form keeps a digest of each undeclared member in case it is declared later, and with a mapping any member at any depth may become any field. A list needs none. |
| refused posts | A corrected line is known by the place of the last good record after it. The first plan counted places in events. Then one corrected line with two legs would have passed for two, and the other line's time would have been sealed. Places count records. |
| Kafka's offsets | A message is taken whole or not at all, and its offset is saved in the entry with its events. Two bytes of a list can become 250 of heap, and a post that is refused for its memory would come again for ever. So a part is read only until its events have 32 times its bytes, and one record gives at most 10,000 events. |
| exact writers, late events | Nothing new: a post is known by its unpacked bytes, and a record's events have one time, so they are late together. |
| a type that is declared later | A plain source that has passed nothing over vouches for a new type from its first epoch. A mapped one cannot, since any record might have given it. It counts as having passed over every undeclared type. |

A misspelt type or field in `events` is refused when the file is read, since it would make events count as absent. A misspelt `when` cannot be, so `backtest` names the types that its sample never gave. Of 130 odd forms of a table and of JSON lines, seven changed a verdict in silence, all by respelling a value that `when` tests. Those that differ in case or spaces are now bad records, as a type in the wrong case is. A full stop after the value, or full-width letters, still make another value.

## Bad records

A bad record with a time sets the flag that an epoch's part already had for late changes of states. So its gap is in the same entry as the good records, survives a failover, and works in `backtest` unchanged. One with no time reuses what each kind already had for a loss: a doubt over HTTP, and a lost message in a topic. Running `skip` for each was rejected, since that takes a round trip to the connector for each message.

- A bad record first had no id. A post that was sent again after its epoch had ended then left a second gap, and raised the alert for late events. It now has one, made of its time alone, which its correction does not share.
- A parser cannot go on after a syntax error, and a line that is cut short swallows the next. Starting again at the error's offset would lose that next line, and a packed file cannot seek. So with `"gap"` the text is cut before each line that begins with a brace. In a list there is no such safe place, so a list that is not JSON is refused.
- An exact writer's record with no time leaves a gap until `max_ahead` after it came. That is long, but such a writer promises nothing less, and its seals rest on no guess.

## Forgetting a writer

`forget_after` makes the time from the writer's last watermark until then a gap, and saves that in the same position that drops the writer. Nobody is forgotten while the source holds its seals after a fault of its own. A writer that is cut off looks just like one that has stopped, so the setting is off by default, and `check` and `status` name it as an assumption.

## The fault check

`--mapped` sends packed records of up to four events, in local time, with a bad one every 97 epochs. Each run had four nodes on four busy cores, with `--crowded` and changing rules.

| Run | Instances | Result |
| --- | --- | --- |
| `crash`, over HTTP | 91,797 | Every promise held. The oracle had assumed that sources leave no gaps, and first refused every `undecided`. With `--mapped` it now demands those that the gaps cause, and the same record was judged again. |
| `amend-sources`, exact writers | 46,208 | Every promise held. |
| `kafka`, seed 126218 | 119,495 | **Failed on time.** No verdict was wrong, missing or repeated. But while a log leader was paused, verdicts came up to about 6 s after they were due: `back-in-time` 100 times, and `others-keep-coming` 33. The cores were over 90% busy before and after. [The cause](attacking-lanes-and-workers.md#a-paused-leader-of-the-control-log-held-sources-up-twice) was found later. |

## What a JSON record costs

The aim was 3.5 µs a record in all, from 7.5. **It has not been shown to be met.** A comparison of `PostsBenchmark` before and after, on an idle machine, was cut off by its own time limit and gave no figure.

A profile of a leader at 50,000 records a second, on overloaded cores, had 20% in [packing copies](packed-copies.md), 17% in reading records and 16% in the source's thread. Packing is the largest, is newer than the figure of 7.5, and was left alone.

These are nanoseconds of one thread for a record of 217 bytes with an `id` of one pointer, in a loop with no network or journal. Each row adds one change. They are single runs on a busy machine, where equal code differed by up to a third, so only the bytes are exact.

| | reading | placing | bytes allocated |
| --- | --- | --- | --- |
| before | 2,213 | 1,410 | 3,748 |
| the bound on a parser's buffer looks at one quote a KiB | 2,239 | 1,355 | 3,646 |
| the last 64 seconds of ISO times are remembered, not one | 2,098 | 1,394 | 3,450 |
| the search for a repeat makes no lists, and loads a post's slots together | 1,811 | 781 | 3,041 |
| a record's members are sorted as the last one's were | 1,776 | 813 | 2,418 |
| one pass, if the type comes before the fields | 1,604 | 923 | 2,562 |

Only the third change is clearly beyond the noise. Copying ASCII texts in one step came last, and was not timed. Before these changes, a record with a list for its `id` took 1,266 to read, and the same through `events` took 1,313. What is left is flat: Jackson's one pass of 460 is the floor, and the table of ids waits for memory.
