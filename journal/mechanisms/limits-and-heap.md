# Limits, the heap and clocks

These notes describe commit `718aee42`. The [manual](../../README.md#the-manual) describes the present.

Whatever a node acknowledges can be monitored. So a batch that could not be is refused before it is saved.

## What a ledger may send

| limit | default | bounds |
| --- | --- | --- |
| `max_epoch_events` | 500,000 | one node's events in one epoch |
| `max_epoch_mib` | 64 | their declared fields: 8 bytes for each (16 for a uuid), and one more for each character of a text |
| `max_epoch_instances` | 4,000,000 | the instances that they trigger. The log may have to store the event with each, so an instance counts once more for every 128 bytes of its [evidence](../../docs/http.md#reading-verdicts) |
| `max_lead_epochs` | 1,000,000 | how far a ledger may be ahead of the deployment's [timetable](#the-first-epoch). That is nearly 28 hours. No other ledger's position plays a part |
| `min_free_disk_mib` | 256 | how much a journal leaves free on the disks of a majority of its replicas. A third stops at 16 MiB |

A request that is over one of the first four gets a 413, and none of it is saved. The answer names the `limit`, and gives the node's position.

```json
{"title": "Content Too Large", "status": 413, "limit": "max_epoch_events", "epoch": 7, "offset": 500000,
 "detail": "epoch 7 would hold 600000 events, and the limit max_epoch_events is 500000. Nothing of this request is saved. ..."}
```

| when | the way out |
| --- | --- |
| an epoch is full | Seal it and put the other events in a later epoch, if that is where they belong. Otherwise end it with `"end": "gap"`: rules that needed the missing events become `undecided`, and none is judged wrongly. A batch with no events is never too large |
| a ledger is too far ahead | Correct its clock, and go on from the position. To send a long history faster than it happened, raise the limit. `replay` lifts it by itself, and `backtest` has no limits |
| a disk is nearly full | A replica that has room takes the lead. Unless a majority has room, batches with events get a 503 until there is room. Epochs can still be ended and nodes closed. Journals grow while any ledger is silent, and are trimmed once its epochs have been ended as a gap |

The defaults were chosen to fit a heap of 2,300 MiB, and a process may by default grow to 3 GiB or more. The fit was measured on the earlier engine, up to commit `e7836e7`, and has not been repeated. Epochs near the limits can still make their own node's verdicts late, since it declares millions of instances at once, and opens its instances as there is room.
Raise the [heap](../../docs/sizing.md) with the first three.
They are `settings.limits` in the deployment file, and `up`, `place` and `replay` take `--limit NAME=N`. A change counts once the processes have restarted.

A new leader measures the open epoch from its journal, so a failover gives a ledger no more room. Instances are counted under the rules
that the leader knows for that epoch; just after a takeover, and until the verdict log has answered it, those are the cluster's first rules. So an epoch can
escape `max_epoch_instances`, as it also does if rules are added after it was saved. It is then [declared in slices](verdict-records.md#slices), and all its instances get their verdicts.
The node's later epochs wait for the last slice, and `status` shows it as behind.
[clients.md](../../docs/limits.md#what-a-ledger-may-send) has the limits of a single batch, which are not settings.

## The heap

`HeapShare` divides a process's heap among the things that input can make grow. The shares add up to 94%, so all may be full at once.

| share | % | when it is full |
| --- | --- | --- |
| open instances | 27 | at 25%, ingest refuses events. At 27%, the owner opens no more, even in the middle of an epoch. If they grow to 30%, the newest leave memory until there is room. Those of the event that crosses the line stay |
| instances that wait for an absent node | 4 | they borrow what open instances do not use. Then epochs wait in the journal |
| other monitors' obligations, at 300 bytes each, and what their subformulas take beyond a third of the share of open instances | 9 | they borrow up to 4.5% more that open instances do not use. Then see below |
| the keys of states | 15 | their past is left to the journal. The keys that are on, at 300 bytes each, take up to 5% more from open instances. Then ingest refuses events that add keys. With replicated journals, a node has 10% |
| recent events, by index | 10 | older ones are read from the journal |
| older events while they are searched, and epochs that the owner has yet to take | 2 and 1 | the journal is read more often |
| the matches that a settler has found and not yet sent, or that a hub has yet to pass on | 4, or 1 at a hub | the settler [tests the events itself](default-core.md#a-hot-keys-past) and sends only counts. Counts of a long past wait their turn, and leave in slices. A hub sends what it has before it reads more |
| at a hub, old keys that late obligations ask about | 2 | the members feed them again |
| packets that a monitor has yet to read | 2, and up to 128 MiB each | they are dropped, and sent again |
| what the replicas of journals keep of their logs, and the saved events that a monitor has yet to read | 5 | a replica with less than 50 MiB of it has [smaller files](storage.md#what-is-on-disk), and keeps fewer entries. Events are decoded again from the journal |
| requests, and subscribers | 10, up to 512 MiB, and 5 | [429](../../docs/deploying.md) |

An open instance is charged for its triggering event with its texts, for each rule that the event triggers, for its residuals, its obligations and their matches.
Each session is charged 32 KiB, and what a process's sessions take beyond 2 MiB comes out of the share of open instances.
The instances in a checkpoint take at most 1/128 of the heap there. Journals keep the epochs of those that do not fit.

**The shares are the process's.** A monitor may use what the others in its process leave of the shares for open instances, obligations and recent events, and at least half of an equal part.
So a node has them to itself until a failover brings another. Then the newest instances of both leave memory until the two fit, with whatever of their states and obligations is over those shares. Those instances are
judged when there is room. Until then the node counts as full: it starts no epochs, and ingest refuses events. But those whose windows are over 600 epochs long [take turns](#why-nothing-waits-in-a-circle), and its epochs go on. Nearer deadlines hold up its epochs until they pass. Keys of states and obligations cannot leave memory. So the seats of one process have 30% for keys
between them, 48% for keys and obligations together, and 9% for subformulas. If the rules declare a state, the room for keys is kept free whether or not it is used, so with three seats a node has 6% for obligations. If a process comes to lead them all, open instances give up as much as 24% for that, and then recent events 9%.
The shares for older events, for instances that wait and for packets are divided equally among the seats.

Once subformulas have used up that third, their owners are told to ask for atoms instead, and nobody is refused.
When a settler's or a hub's share for obligations is three quarters full, it tells the owners that hold at least half the average number there. Their ingest
refuses events with a 429 that names it, unless they wait for a late node. When the share is full, they also start no more epochs, for any rule. An owner that asks little is not affected,
and empty epochs can always be sealed. A hub passes a settler's word on to the owners that reach it through the hub, and their refusal then names the hub.

### The heap of the log

A process of the log has no settler. It has the shares for open instances, packets, requests and subscribers, and these:

| share | % | when it is full |
| --- | --- | --- |
| pending sets | 26 | owners start no more epochs. Those wait in their journals, and no ledger is refused for it. `status` says so |
| the obligations that it routes, with their copies and tables | 11 | they borrow up to 11% more that open instances do not use, but the seats of a process have 29% between them. Then as for a settler's |
| the candidates of a rendezvous, at 128 bytes each | a quarter of those 11 | the members that fit [are asked instead](default-core.md#rendezvous) |
| the events that a rendezvous has been fed | 6 | the largest table loses its oldest events, and the members are asked about those. One for a state closes for ten minutes |

Every replica holds the pending sets of its partition, so the replicas in a process each have an equal part of that share. An old instance is charged about 3 bytes, its triggering
event 9 and its epoch 20. That includes two copies, which a snapshot that is being read or a grant of a lease may make. A quarter of the part is reserved for the partition's owners in equal
amounts, and the rest goes to the checkpoints that the log keeps, to what [shelves](verdict-records.md#the-shelf) have in the heap, and to those that need it. The leader tells each owner how much it may add, so nodes may have other heaps than the log. Give the log's replicas the same.

Instances of `on epoch` and `on start` keep about 24 bytes for each epoch of their window and each atom, in the hub's share for open instances. If that is full, the rules that keep
the most take turns: some drop what they have, and ask for it again later. Their verdicts are then late, and `status` names them as costly.
An atom under `nodes`, or of a state, keeps that much for each of its nodes that has a match or a change.
One that takes over a quarter of that room for one block is [judged in slices](default-core.md#a-window-that-does-not-fit), and is named as costly too. So are the instances of an event,
at any monitor, if the counts of one of their obligations take over an eighth of the share, or if they wait for a lagging node while matches take over half of it. Sliced instances go at the pace of the slowest of all their nodes. If that one stands still, a verdict that the others prove
comes some 16 epochs late. If it keeps moving, such a verdict waits until it is `lag_epochs` behind, and one that needs both its news and the others' later events is up to 128 epochs late. One that is undecided for good may wait for the end of a slice. Their evidence does not list matches. `explain` does.

### Why nothing waits in a circle

Room for instances and obligations is freed by later epochs, and a full room holds epochs up. That cannot come full circle, for these reasons.

1. An open instance or an obligation waits only for some node's epochs to be saved and settled.
2. A settler takes every saved epoch, and every obligation that it is sent, whatever is full. Only owners stop, and what they have not started takes no room.
3. A batch is never refused for this room unless it has an event of a type that triggers a rule at its node.
4. Such a batch stays refused only while nothing, at that node or any other, waits for the node's epochs. So that refusal holds up no instance that is open.
   If something does wait, the refusal lasts 2 s. A ledger that still sends the same batch then is let in, until its owner has caught up.
5. So every open instance reaches its deadline and frees its room. The instances that a restart or an absence left in the journal get that room first, and then the next epochs.

**Credit** bounds what a peer is sent, even before its word that it is full arrives. It grants each asker a part of the room that it has left, and at least 64 obligations. An owner that has so many unacknowledged
there opens no more instances, even in the middle of an epoch. That makes no circle either, since a peer acknowledges what it has read, whatever is full: at once, or within a second if it is full and this asker
has much there. A peer that ignores a probe, or acknowledges nothing for 3 s, is not waited for. Besides, for 5 s after it has heard that one is short of room, an owner works through its backlog at no more than twice the speed of the clock,
and sends no subformulas. So does one that restarts with a backlog, for its first 1.5 s.

What an owner asks or a hub passes on beyond its credit, as while the peer is paused, is **withheld**: it waits at the asker, and is charged there. A peer that holds an eighth more than its room grants nothing
to the nodes that have much there. That is no circle, because it does not count the subformulas that need other nodes. All else ends with a node's own epochs, or when an instance with no deadline ends its turn.

A full peer whose watermark has not moved for 2 s is waiting for a silent ledger, and stops no owner. Its obligations are withheld until the owner is `lag_epochs` ahead, and then wait like those for any node that is away.
The same goes for a hub that is full itself. One that only speaks for a full node stops the owners unless that very node has stalled. A stalled node still takes 64 at a time from a hub.

The price of 4 is delay. The epochs wait in the journal, so **all that node's verdicts are late**, by up to the longest deadline among what fills the room. The process logs a warning,
and `status` shows the node as behind. A ledger that would rather drop events must end its epoch within those 2 s.

The past of states is freed by the node's own later epochs too, so no batch is refused for it. After each epoch, what does not fit is left to the journal, and questions about it wait for a replay of the journal, which reads at least the last `journal_retention_epochs`.
A replay holds only the keys that are asked about. If their past takes over a quarter of the room for keys, half of them are left to another replay. That quarter is not charged to any share.
A rule that always looks further back than what fits keeps its settler replaying, and its verdicts are late by a replay or two. That takes ever longer while a silent ledger holds the low watermark back.
The room for keys is fixed, and obligations keep out of it, since they may wait for the epochs that bring the keys. A key's 300 bytes include its place in the snapshot from which that replay starts.

Three things do not free themselves, because no later epoch need end them: instances with no deadline, the keys of states that are on, and a disk that is full.
Each has its way out: [abandon](../../docs/changing-rules.md#giving-up-open-instances) the rule, turn keys off, or make room.
Instances with a distant deadline or none leave memory once they fill a room, so that the node's ledger and its other rules go on. They come back in turns of 10 s or more, half a room at a time, and their verdicts
wait for that. A turn goes on from where the last one ended, as long as those residuals fit in an eighth of the room. Meanwhile no journal is trimmed beyond the oldest. The node counts as full once those that wait have borrowed a third of the room, or the log is short.
Each still takes a few bytes in the pending set, here and in the log. Before they fill that room, further ones are [postponed](verdict-records.md#postponed-instances), and the rules with a deadline go on.
`./obligo simulate --mode cramped` checks that clusters with tiny heaps finish with no node closed.

## What one request can cost

Each HTTP request with a token has one thread, and is charged 256 KiB of the [memory for requests](../../docs/limits.md#the-http-port), which bounds their number. Its body, what that is decoded to, and an answer of
over 64 KiB are charged too. An answer from another process is charged before it is read. The table says what a request can cost beyond that. Only the rows that say so write to a disk.

| request | memory and threads | disk and log | bounded by |
| --- | --- | --- | --- |
| no token: the console, `/openapi.yaml`, `/healthz`, any refusal | 64 KiB of head, and one thread for all | | 512 connections, and 15 s for each step |
| `POST /v1/batches` | the saved epoch that it repeats. The last JSON body of each node is kept for `/metrics` | if anything is new, an entry for each 256 KiB, on three disks | 16 MiB, 250,000 waiting events, the limits above and 20 s |
| `/v1/nodes/N/position` | a round trip to a follower | | the same queue, of 500 |
| `/v1/verdicts` | a virtual thread and a connection for each partition | a barrier, unless it follows | the memory for subscribers. It ends when its client or its token does |
| `/v1/role`, `/v1/rules`, `POST /v1/processes/N/lost` | | a barrier for the rules | |
| `/v1/schema`, `/v1/rules/N`, `/v1/catalog`, `/metrics` | an answer as large as the rules, charged once it is made | a barrier for the rules, the catalog and a confirmed schema | four of each at once, and 5 s of waiting |
| `POST /v1/rules` | compiling the rules, which is not charged | a version in each partition, for good | operators only, 40 MiB, two at once, and the [language's limits](../../docs/rules.md) |
| `/v1/process`, `/v1/processes` | a question to each monitor; a virtual thread, charged 32 KiB, for each process named | | 1 s for a monitor; 64 names, and 700 ms for a turn |
| `/v1/status` | a virtual thread and a report for each process | | eight at once |
| `/v1/overview`, `/v1/counts` | the same, or for each process of the log | | one answer serves all who ask within 2 s |
| `/v1/instances`, `/v1/explain` | a virtual thread for each node; 1 MiB of hits or 2,048 matches from each, which are not charged | a barrier for each hit or instance | four of each at once, and 64 calls between them. A search may ask for one explanation at a time, for 10 s |
| `POST /v1/inquiries/...` | one epoch at a time, and the past of those keys of states that it asks about | reads the journal; a barrier for `instances` | 1 MiB, one thread for all, 256 waiting, and 2 s from its arrival |
| any of these, passed on | a virtual thread and a connection for each seat | | the first answer ends the other calls, and none is passed on twice |
| `monitoring` or `copy`, with no certificate | a TLS handshake | | 1,024 connections of 15 s, and one thread for certificates |
| `monitoring`, from a process | a packet of 4 MiB for each connection, and as much to send | what its records add to the log | the [shares](#the-heap) for packets, obligations and pending sets |
| `copy`, from a process | a message of 2 MiB for each connection, and as much to send | a leader's entries, or 1 MiB read from a file | one thread and 16 waiting calls for each replica. Only members may write |

A **barrier** is an empty entry in a partition's log, which proves who leads. Requests that come together share one, and snapshots drop them.

## Where that is not true yet

- **More instances with no deadline than a pending set has room for.** Those that are [postponed](verdict-records.md#postponed-instances) get no verdict until earlier ones are decided, even if their rule is another.
  Epochs are resumed in order, so they also wait while an earlier postponed epoch has too many of them open for another slice. That takes about a million for each 64 MiB of heap, less those that the epoch has open with a deadline, and at least 65,000.
  Abandon the rule that keeps so many open, or give the node and the log a larger heap.
- **Epochs that wait for a far later one.** In `always[0,n] (a implies eventually[0,n] b)`, every epoch with an `a` waits for the next `b`. [Judged in slices](default-core.md#a-window-that-does-not-fit),
  each such part of a rule keeps up to a bit for each epoch, and the largest 16 bytes for each run of them. If that is more than its hub's share for open instances, a rule of `on epoch` gets no verdicts.
  `status` names it as costly. Abandon it, or give the log a larger heap. An instance that an event has triggered keeps all that, whatever its share.
- **Scattered open instances of `on epoch`.** Each [run of epochs](verdict-records.md#runs-of-a-hubs-epochs) takes room in the log. Once a rule has filled that, its hub starts no instances of any rule of `on epoch` until some are decided.
  `status` names it as costly. Abandon it, or give the log a larger heap.
- **Obligations that get round credit.** Until its first answer, a node is taken to have the same heap as its asker. A full node still grants a hub 64 at a time, so in the end it takes
  all that the hub has accepted for it. So does a peer that is full of subformulas which need other nodes, from any asker.
- **Counts at a hub** can take eight times their share for a moment, as much again while a message is decoded, and those of one obligation on top. The rest are given back, and their owners ask again, with no precedence over newer ones.
  If an owner has stopped reading, all its counts beyond the share are given back after 0.6 s. The encoded messages have no share: only the sender's heap bounds one, and the hub keeps a buffer for the longest from each node.
- **Old versions of the rules** have no share. [Each keeps some heap](../../docs/limits.md#rules) in every process, for good.
- **Some buffers of the storage layer** are bounded by numbers, and not by the heap. A journal's replica may take 20 MiB however small its share is, and its leader keeps the last request that it decoded.
  A partition has no share for the few MiB of its log, and lets 4 MiB of proposals wait for a slow disk however small the heap is. In a larger one they have 1% of it, divided among the seats, and at most 16 MiB each.

## The first epoch

Epochs count from 0, unless the cluster is born with another first epoch. Then every ledger begins there.
Batches, verdicts, `explain`, `status` and rule changes all use the ledgers' numbers.

The system that such a cluster watches is older than the cluster, so the earlier epochs are a gap at every node, though they start no instances.
An instance that looks back into them is `undecided` unless saved events prove it. Each key of a state is unknown until one of its events comes, or its ledger sends `restate`.
If nothing did happen before the first epoch, add `--no-past`: there are then no earlier epochs, and states start off.

```sh
./obligo up shop --data shop-data --first-epoch now    # an epoch's number is Unix time in tenths of a second
./obligo backtest history --first-epoch 17990000000    # also for place and replay
```

A ledger that starts later asks for its position, and ends the epochs that it missed as a gap. `WallClockLedger` does so, given a timetable whose origin is `Instant.EPOCH`.

`settings.timetable` holds `first_epoch` and `has_past` (false if it is left out), which cannot change, and `origin_ms`: when epoch 0 began or would have, in milliseconds since 1970.
`up` and `place` set the origin so that the first epoch begins as they run. With the rules' `epoch`, it says which epoch it is now.
Only `max_lead_epochs` depends on that. With [sources](../../docs/sources.md) the origin is 0, and events are placed by it.

## A ledger whose clock is ahead

A seal cannot be taken back. A ledger that has leapt ahead, within the limit, can send nothing more for the epochs that it passed over.
The rest of the cluster carries on:

- The node answers for all that it has saved, but starts its own instances no more than 100 epochs ahead of the other ledgers. The same
  goes for the instances of `on epoch` rules. So a change of rules starts about ten seconds later than usual, and the log's heap does not fill.
- `status` and the alert `ObligoLedgerAhead` name the node. How far others are behind is measured against the median of the ledgers that are sending.

An owner that is about to go faster than the clock asks up to six other nodes how far they are, on the `copy` port. Ledgers that are
silent, closed or out of reach do not count. Where epochs are times, one that lags and is not catching up counts as the time of day. If no other ledger is sending, the time of day holds it back, where epochs count from 1970: with sources, or `--first-epoch now`.
**In any other cluster nothing does**, after a second: that is how `feed`
can send one node's history at full speed. So a leap that comes while all others are silent is followed at once, and so is an earlier one if they
stay silent after a restart of the whole cluster. A change of rules then starts after the leap, which `max_lead_epochs` bounds.
A hub whose process has 3 GiB and two partitions keeps over a million [runs](verdict-records.md#runs-of-a-hubs-epochs) of `on epoch` instances open, and starts no more until some are decided.
It also stops once its blocks of open instances fill its share for those, at 1 kB each. A rule has a block for every 512 epochs by default, or for the length of its window if that is more.
