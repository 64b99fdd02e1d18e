# Instances that stay open for days

These notes describe commit `718aee42`. The [manual](../../README.md#the-manual) describes the present.

[A later entry](../the-cost-of-a-long-deadline.md) changes the shares of a group, when news is sent, and the keys of rows.

A card hold can stay open for 30 days. The new core keeps such instances as rows of a **state store**, and lets the journals drop their epochs.
Only a match or a deadline touches a row. This is the package `engine.durable`, over the tables of `engine.store`.

A cluster keeps the store on RocksDB (`storage.state`), in `journal-N/state` at every replica of the node's journal. `backtest` and the simulator keep it in the heap.

## Which instances

A rule is **lasting** if it reads at least 600 epochs ahead.
Its instances are copied to the store when they are 300 epochs old. The heap lets go of them once their nodes have answered from their own stores, or after 40 epochs,
so a verdict that falls due meanwhile is not late. A monitor that is working through a backlog starts epochs no faster than it copies them.
While instances pile up for a silent or absent node, those of short rules are copied too. Once they are decided, the store rests: it commits and sends nothing.
Otherwise a cluster with no lasting rule and no long look-back never opens a store.

| table | a row for each | key | value |
| --- | --- | --- | --- |
| `INSTANCES` | open instance, and each of its steps | its epoch, entry and rule, as in the pending set | its trigger, its matches, and its residual once it has 16 matches |
| `DEADLINES` | 64 neighbouring entries of a rule, and node that they wait for | the node, the epoch whose silence could decide them, and the first entry | a bitmap |
| `RELEASES` | decided instance, and node that keeps an obligation of it with no last epoch, or with a busy key | the node and the instance | its trigger, until the node has saved the release |
| `OBLIGATIONS`, `STATE_OBLIGATIONS` | obligation asked of this node | the key's digest, the owner, the instance and the slot | the question, the window and the arguments |
| `EVENTS` | event of this node, and index that a long look-back reads | the key's digest, the index, the epoch and the position | the event, if a rule tests or reports its fields |
| `PROGRESS` | peer, or name | | cursors, each gap that a row still reads, and the matches that wait for room for their steps. Slots, questions and indexes get their stored numbers here, by their content. A trigger, report, event or set of arguments with 2,048 characters of text or more is kept here once, for all its rows |

## Long look-backs

If a rule reads events 600 epochs back or more, each node files those events by their keys, 30 epochs after they are saved. The distant part of a window is then
a filter and one seek, and the settler answers the rest. The table is only an index: the journals still keep the whole look-back, so that a new rule can start at once,
and whatever the table lacks is read from there.

## One cursor for each peer

An owner sends each node its obligations once, in the order of their instances. Its **cursor** for that node says: every instance before this one has all its
matches and gaps through this epoch. Each answer moves the cursor. The settler searches the past of a new batch as it does for any other, and then
passes each new event through a filter, and looks up the few that may have a row. It does the same for each key of a state that is set.

A close or a change of rules makes the owner judge all its stored instances again, 1,024 in a step. So does a gap, [if it can bring a verdict forward](../bugs/h313-old-gaps.md).

## Groups

Each member of a group of up to 8 nodes keeps every obligation about it. A larger group's keys fall into 8 **shares**, and two members are the **keepers** of each.
Members feed them the digests of their keys, and are asked about an event only if it has the key of a row that tests or reports fields. A keeper's cursor has an epoch for each member.

Either keeper may be away. A member that does not answer about a new batch for about 2 s is left out. When it is back, the owner asks again about the instances that it missed.

## Further events

When a match of `some` or `every` gives a key or a place, that **step** gets a row of its own, and takes its turn like a new instance. It is also asked at once as an ordinary obligation, so no verdict waits for a commit.
Journals keep as much as a step can read before its match. For a step that goes back `from` the trigger, that is the whole first window.

## Rules of `on epoch` and `on start`

These have no rows. Their hub logs what they have read with its checkpoint, so its successor asks only about later epochs. That may take 4 MiB for a hub: about 5 bytes for each epoch with a match, and next to nothing for a steady signal.

## Crashes

Changes gather in the heap, and are committed together once in 10 epochs, or in a second if that is sooner, and at once after a burst of matches. After a crash the store is as it was at one of those commits. Four rules make that enough:

1. **An owner's store is never ahead of the log.** A commit waits until the log has every verdict given before it. A row whose instance is already decided does no harm.
2. **An owner asks only about saved instances, and a settler answers only saved batches.**
3. **A settler deletes a row only when the owner has saved the answers that end it.**
4. **Journals keep every epoch after a saved cursor.** If an owner's journal is local, its store can be lost with it. All journals then keep every epoch that its open instances read.

A new session begins with the owner's cursor, which carries the settler's **mark** for its last batch. A settler that knows the mark answers from that epoch on,
and nothing is sent again. One whose store is lost or old does not, and the owner then asks again for what each instance still lacks. An owner whose
store is lost or old copies its instances again from its journal. Those that the journal has dropped become `undecided`, which can happen only after `accept-loss`.

## Replicas

The journal is the store's only log. The leader's monitor puts each commit into it, in parts of 256 KiB so that batches pass between them. Every replica applies
the commits on a thread of its own, and followers run no engine. A replica trims its journal only behind what its store has flushed. A new leader's monitor starts once its store has the last commit.

| what befalls a replica | what it does |
| --- | --- |
| a crash | applies again what it had not flushed: at most 300 commits |
| its store is missing, old or damaged | goes on following and voting, and fetches another replica's files. Until then `/healthz` fails, and it hands on any lead |
| the same, with `journal: local` | begins an empty store, and makes its rows again |
| no replica has a sound store | takes events, but its monitor does not start, and `status` says why. After `accept-loss` it begins an empty store |
| a full disk | [refuses events](storage.md#damage-and-full-disks) while there is still a reserve, which commits and trimming use |

Each commit has a number and a random nonce, and names the one before it. So a store from another history is never taken for an old one.
Until the first commit there is no folder, thread or native library. All stores of a process share 320 MiB of cache and write buffers, outside the heap.

## Figures

`./obligo bench days` plays the workload `meridian-days` on real processes, and checks every verdict. It sends 25 days of open holds unpaced, and goes on in real time at 11,000 events a second, where
a tenth of the captures are of random old holds. Then it kills the busiest owner and the busiest settler, and lets every deadline pass. Its rules are a response in 3 s; responses, absences and velocity limits of
1, 7 and 30 days; and duplicates in 120 days. `--write FOLDER` gives the same for `backtest`, with its `expected.jsonl`.

[Later figures](../the-figures-for-days.md) replace some of these. They are from **one run**, with all 7 processes and the driver on 5 cores of a busy machine, and the stores in the page cache:

```sh
OBLIGO_PROCESS_OPTS="-Xms512m -Xmx1g -XX:TieredStopAtLevel=4" ./obligo bench days \
  --nodes 4 --holds 20000000 --families prompt,response,absence --seconds 60 --no-rehearsal
```

| | |
| --- | --- |
| open instances | 22.2 million: 20.2 at one owner, and about 21 at one settler |
| verdicts | all 23,707,105 right |
| disk for an instance, on each replica | 46 bytes at the owner and 39 at the settler. Their journals had 24 and 203 MB |
| most memory of a process, with a heap of 1 GiB and four stores | 1,205 MiB |
| delay in real time, for the short rule and the long ones | median 51 ms for both; worst 351 and 79 |
| a killed owner, and a killed settler | verdicts were late for one second, by at most 1.0 s; and again, by 1.3 s, when the lead went back |
| monitoring bytes to open a long hold | 31, against about 9 for the whole life of a short one |
| taking in the history, and the deadlines | 53,000 and 113,000 instances a second, with builds on the same cores |

With a million deadlines in one epoch (`--holds 1000000 --holds-an-epoch 1000000 --history-epochs 25919800 --families prompt,response --seconds 25`), the last of them came after 11.4 s,
and the short rule's worst delay was 767 ms.

On 12 nodes, with all its rules and 300,000 holds, all 1,313,068 verdicts were right through both failovers.
`backtest --core new` took 78 s, on three shared cores, for 35 days with 1.5 million holds and 3.1 million verdicts
(`--nodes 3 --holds 1490000 --holds-an-epoch 3 --history-epochs 4320000 --rate 100 --seconds 1 --no-kills --families prompt,response,absence,duplicate`).

## Limits

- A rule of `on epoch` keeps a total for each epoch of its window in its hub's heap, or each match that a step binds. If they do not fit in the checkpoint, it holds back the journals.
- With `journal: local`, all journals keep every epoch that an open instance reads.
- Instances with large groups or steps that were already old at format level 3 stay in the heap, and hold back the journals, until they are decided.
- With both keepers of a share away, its stored instances wait. So may new ones if a second member fails before the first has caught up.
- A long look-back holds back the journals of all nodes for its whole length. A replica that starts reads all of its journal, and a new leader replays its states from there.
- A long count or sum [keeps running totals](../folding-matches-as-they-come.md), but its settler reads every match in its window for each batch.
- A long look-back at a group can be read from the journal, and so can one that is asked together with a long look-back into a state.
- Only lasting instances leave the pending set for [the log's shelf](verdict-records.md#the-shelf). Any other takes about 4 bytes in the heaps of its owner and of the log, and a new owner fetches all of those.
- The monitor's own thread reads the store, about 1,024 rows for each task in a step. It reads fewer on a slow disk.
- A gap, and the `restate` after it, visit all rows about states. One answer holds all the past matches of a batch, however many there are.
- Damage is found when a row is read, compacted or fetched. Nothing reads a follower's store just to check it.
- `status` counts about 2,000 of the stored instances that wait for a late node, and no more.
