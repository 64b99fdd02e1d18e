# Inside the default core

This core [has been deleted](../the-switch.md). [The layout](../new-core-layout.md) describes the one that runs. The sections on the literature, on lost links and on exactly one verdict hold of both.

These notes describe commit `718aee42`. The [manual](../../README.md#the-manual) describes the present.

This page is for somebody who wants to change Obligo. [Concepts](../../docs/concepts.md) defines epochs, instances and verdicts.

```
ledger --batch--> NODE: journal --> owner --records--> HUB: one partition of the verdict log --> subscribers
                                      |
                                      |  obligations go down; answers and watermarks come back
                                      +--> this node's own settler
                                      +--> another node's settler           (a heavy flow)
                                      +--> a hub's router --> settlers      (a thin flow, or a group)
```

Events and verdicts are the only data that must never be lost. Everything between them is recomputed.

## Modules

Each depends only on those above it. `LayeringTest` checks the order, and what the last column says.

| module | holds | must keep to |
| --- | --- | --- |
| `golden` | the samples that pin each [format](../../docs/formats.md), `@KnownBug`, and the mutations of fuzz tests | |
| `model` | events, batches, topologies, verdicts, and the small interfaces between modules | |
| `formats` | their JSON and binary forms | |
| `language` | text in, checked rules out | |
| `logic` | the new core's formulas, forecasts and residuals. Begin at `Evaluator` | no I/O, threads, clocks or unseeded randomness |
| `planner` | what the new core's rules trigger on, ask and send. Begin at `Plan` | the same |
| `control` | the [control log](control-log.md): versions of the rules, and the grant of epochs | no I/O, threads, clocks or unseeded randomness |
| `sources` | [records in, batches out](../../docs/sources.md): `Batcher` places events, `LiveSource` says when to seal, and `TopicSource` feeds that from a topic | no I/O, threads or clocks |
| `verdicts` | the open instances, and how verdicts reach the log exactly once | no I/O, threads, clocks or unseeded randomness. The form of its records stays inside it |
| `transport` | reliable streams and relays between monitors | no I/O, threads, clocks or unseeded randomness |
| `protocol` | the new core's obligations, answers and codecs. Begin at `Answers` | the same |
| `migration` | what the new core needs to read the old core's checkpoints | the same. Its lowering and numbering never change |
| `engine` | the `Monitor` interface, and the [new core](../new-core-layout.md) with its [durable path](durable-path.md) | the same |
| `monitor` | the default core: progression, obligations, answers and routing | no I/O, threads, clocks or unseeded randomness |
| `storage` | journals, the verdict log and the control log, on Apache Ratis. Also the [state store](durable-path.md#replicas), on RocksDB | Both libraries and the files stay inside it |
| `backtest` | a whole cluster in one process and in virtual time, for backtests and the simulator | |
| `client` | what a ledger or a subscriber embeds | it uses nothing from `language` to `backtest` |
| `node` | one process: ingest, links, security and the HTTP API, around its monitors | |
| `cli` | the commands | |
| `kafka` | the [connector](../../docs/kafka.md#the-connector), which is a process of its own | nothing else uses it or Kafka's jars |
| `testbed` | workloads, oracles, the simulator and benchmarks | |

## Who does what

A **participant** is a node or a hub. Each is a Raft group (a node's journal, or a partition of the verdict
log) whose replicas 0 to 2 are on different processes, which the deployment file lists as its **seats**. The replica that leads runs the
participant's **monitor**, on one thread, apart from a busy hub's [routers](#routers-on-several-threads). When the lead moves, the new leader starts a new monitor.
[storage.md](storage.md) has the files, and what happens to a damaged disk.

| role | runs in | does |
| --- | --- | --- |
| **owner** | `NodeMonitor`, `HubMonitor` | holds instances, asks for what they read, and decides them. A node owns what its events trigger. Hubs share the rules of `on epoch` and `on start` |
| **settler** | `NodeMonitor` | answers obligations from its own node's journal |
| **router** | `HubMonitor` | passes obligations from many owners on to many settlers, and their answers back |

A hub also keeps its partition of the verdict log. Three things pass between the roles, always in the same protocol.

- An **obligation** is a question for some nodes: "which of your captures have this id, in epochs 17 to 47?"
- An **answer** brings **matches**: the epochs of such events, with any fields that the owner must test, or the changes of a state.
- A **watermark** says "you have had all my matches through epoch 47". Silence proves nothing until a watermark covers it.

Monitors, their records and the versions of the rules count epochs from 0. Journals, logged verdicts and the API count from the deployment's
first epoch, and `EpochOffset` translates between the two. `UnknownPast` puts a gap before epoch 0 for the formulas that read so far back. A journal's leader holds batches to the [limits](limits-and-heap.md) with an `IngestQuota`,
and a `ClockThrottle` keeps an owner from following one ledger's clock into the future.

## The packages of `monitor`

| package | does | start at |
| --- | --- | --- |
| `logic` | formula progression. It knows nothing of events, rules or messages | `CoreFormula`, `Progression`, `FlatCode` |
| `plan` | compiles rules into core formulas, joins and templates of obligations | `Planner`, `Requests` |
| `obligation` | obligations, matches, watermarks and gaps. The three roles meet only through these types | `Obligation`, `Watermarks` |
| `owner` | asks for what instances read, and progresses them as answers come | `InstanceEvaluator`, `Routes` |
| `settler` | matches obligations against one node's past and future events | `Settler` |
| `router` | forwards obligations, merges watermarks, and runs each rendezvous | `Router`, `Rendezvous` |
| `protocol` | the session between two monitors, and the coding of its messages | `Session`, `Asker`, `Answerer` |
| `transport` | delivers messages once and in order, with flow control | `ReliableStream` |
| `time` | says when a message must leave | `FlushPolicy` |
| `metrics` | lets the server count obligations, and `check --plan` count the bits of each join. A codec charges what it writes with `MessageModel.charge` | `TrafficListener` |
| `explain` | [`check --plan`](../../docs/explaining.md), and this core's part in a story. `find` and `explain` are in `engine.explain`, for both cores. A running monitor uses neither | `PlanSummary`, `OldProof` |

## The path of one obligation

A region saves a hold in epoch 17, under the rule `eventually[0,30] capture(id == h.id) at h.settle`.

1. `Journal` saves the batch on two of three replicas. When the epoch is sealed, `NodeMonitor` reads it, and `PendingInstances.declare` finds the rules that the hold triggers.
2. The evaluator's `Requester` merges all that those rules ask about this id at the settlement node into one obligation.
3. `Routes` chooses whom to send it to: the settlement node if this region asks it often, and otherwise the region's own hub, whose `Router` passes it on.
4. `Asker` writes it into the session's next message. On the leg to the settler, its key is cut to a short fingerprint.
5. At the settlement node, `Answerer` gives it to the `Settler`. That searches the `History` of recent captures, and then keeps a `Watch` for those to come.
6. The capture comes in epoch 22. The answer names the obligation by its number in the session, and goes back the way that it came.
7. `Asker` verifies that the fingerprint met the right key. The evaluator wakes the hold's instances, and `Progression` rewrites this one to true.
   Had no capture come, the watermark of epoch 47 would have made it false.
8. `PendingInstances` notes the verdict, and the next record takes it to the hub, which commits it.

## Formula progression

Progression rewrites a formula by what has been seen, and leaves a **residual**: what remains to be proved. If no capture came in the
first ten epochs, `eventually[0,30] capture` becomes `eventually[10,30] capture`. An instance is decided when its residual is a constant.

Rules are compiled to **core formulas**. One has five kinds of **temporal literal** under `and`, `or` and `not`: *at least n events in a window*, *at least n
nodes in an epoch*, `until`, `unless` and `since`. Its atoms are numbered, and the code calls them **queries**.

Progression takes all that is known, and not one epoch at a time. So it leaps over quiet stretches, and takes nodes' answers in
any order. Nested literals are judged on sets of epochs, twice: where they hold surely, and where possibly. Each step also yields the first
watermark that could decide the residual. Until that comes, or a match does, the instance is not touched. For nested literals this
result is cached by the literal's shape, as a `CachedVerdict`.

Most rules take a fast path. If a formula nests no deeper than an atom under one `until` or `since`, whose window is at most 64 epochs, it is
also compiled to `FlatCode`, one array of numbers. `FlatEvaluator` judges that with one machine word for each set of epochs, and rewrites nothing. It hands an
instance to progression proper if it meets a gap, or once 64 epochs of a window are over. A test holds it to the same answers.

Unfolding nested untils can double a residual in each epoch. One that would pass 128 literals keeps its untils whole. That costs history, but
only time that is linear in the formula. One turn unfolds only so much, so an attempt that fails wastes little.

### How this relates to the literature

The language is metric temporal logic (MTL) over discrete time, with past operators and counts. The method is progression in the manner of
Bacchus and Kabanza, in three-valued Kleene logic: an atom is unknown in an epoch that is not yet answered for, or that is a gap.
An instance waits in the first case. In the second, unknown can be final, and is logged as `undecided`. Kleene logic is more cautious than
the LTL3 semantics of Bauer, Leucker and Schallhart, which asks whether every continuation agrees: here `p or not p` is unknown while `p` is.

Bauer and Falcone's decentralised LTL monitoring is where travelling obligations come from. Each component progresses a formula against its own
events, and sends the rewritten formula to a component that can resolve what is left. It assumes synchronous rounds, reliable components and
propositions without data. Obligo differs in three ways. An instance stays with one owner, and only atoms or subformulas travel, which
keeps residuals off the wire and gives the log one writer to fence. Watermarks take the place of rounds, so a message may be late. And atoms have keys,
which makes the choice of route a matter of planning joins.

## What an obligation asks

A **join** is one key at one place, such as `h.id` at `h.settle`. All that the rules of one triggering event ask of a join is one obligation.
It consists of a key, an epoch, a set of nodes and a **template**. The template says which event types or states to look in, in which
windows, how many matches are enough, and which fields to bring back. Short windows are rounded outwards, so that thousands of rules need few
templates, and a session spells each out only once.

A settler keeps an **index** for each event type or state and each set of key fields. It matches keys and nothing else. The owner applies an atom's other tests to the fields that come back. So a narrow rule that also
compares the currency can share the broad rule's obligation.

A key that is asked about in epoch after epoch gets one obligation that serves up to 64 later epochs too, so its matches travel once. A join whose keys have not repeated for 512 obligations
is only sampled for that, one in 16, until one does.
Instances that ask after later ones have, as a successor's do, share among themselves in the same way. So it opens its epochs in runs: the newest run first, each twice as long as the one before, and a run in ascending order.
Rules of `on epoch` work in the same way: a hub asks ahead of time, for a block of 512 epochs by default, and progresses the block's instances together. A rule with a longer window
has blocks at least as long as that, so that no match is kept many times over. Such rules test fields only against constants, so the hub keeps just a count for each epoch of the events that pass.

A **subformula** can travel whole instead, by its number and with the trigger's values. The same evaluator progresses it at its settler, and only its truth comes back.

| a part of a rule that reads | its settler |
| --- | --- |
| one node | that node |
| one group | the hub of its key |
| several places, and can be neither met nor broken without one of them, which is a single node | that node, which asks the others. So a **chain** travels on |

Any other part stays with its owner, which splits it at `and` and `or`. Only triggered rules whose deadline is within 1,024 epochs have subformulas, because one is asked
again from its start after a restart.

`SubformulaPolicy` chooses for each triggering event. `JoinCost` estimates what a join's atoms cost from the obligations and matches that the owner has counted.
Parts travel if that is a fifth more than their own bytes, and if none of the event's rules would still need those atoms. One key in 16 is asked about by atoms anyway, to keep the count.
Until a join has been measured, parts travel only if they read a single node and one of them counts to eight or more. [The journal](../travelling-subformulas.md) says where each form wins.

### A hot key's past

Matches that bring fields take room for each event. The settler, the router and the owner each count what all their obligations hold, beyond 16 matches each. If that passes
its share, the obligation that has just grown ends as `TOO_LARGE`, and proves nothing. Each of its readers then asks about each of its atoms by itself, with the
whole key and the trigger's values. The settler applies the tests, a few such obligations in each step, and sends only counts by epoch. For a literal that is judged once,
those stop at the count that decides it. `status` names the rules that wait for such a turn. If testing new events would take more than a settler allows for an epoch,
it ends those obligations as `TOO_LARGE` too, and they take another turn.

Counts cannot be made smaller. So while a settler's room is full, an obligation with a long past stays deferred, and one that is reading the journal may have to give way and begin again.
One whose counts fill the room alone sends them in slices, and stays deferred meanwhile. If the node restarts between two, a router gives the obligation back.
Askers take turns for that room. One that has stopped reading loses its unsent matches, as `TOO_LARGE`, if another is waiting.
A router with no room gives such obligations back with `REPEAT`, if their owner has stopped reading.

### A window that does not fit

A group of instances whose matches do not fit drops them, and goes on with a `SlicedWindow`. For a hub's own rules, that is when they take over a quarter of its room. For an event's instances or a subformula,
it is as soon as an answer brings the counts of one obligation over an eighth of the share, or those of all a quarter over it. If the group waits for a lagging node, half the share is enough,
since the rest is needed for instances that can end. Fewer than 2,048 counts are never sliced.

The group then asks for one slice at a time, from the first epoch that it reads: up to 1,024 epochs, or 65,536 of its past. Each epoch that all its nodes have answered for goes into a `FormulaHistory`, which
is a tree with one part for each operator. A part passes on the epochs whose truth is **settled**, and forgets them. An `until` keeps only since when its hold has lasted, a `since` how far its goals reach, and a
count the matches with which a wanted window may begin. So most histories have a fixed size. What can grow is the epochs that one operand has settled while another has not, as `a` has in
`a and eventually[0,n] b`. Those take a bit each, or 16 bytes a run. A history is not saved. That of a single instance says what is left to prove, so its residual moves on
as any other does, and a successor starts from that.

Every 8 epochs, `Scouts` looks for groups that the same nodes still hold in the same place. Each gets a `Scout`, which reads on from a copy of its histories and takes those nodes as unknown. Whatever is met or broken
even so is final. The group itself stays where it was, and drops its scout once it moves. A scout that is held up gets a scout of its own.
A group that moves at the pace of nodes which are over `lag_epochs` behind gets a scout too. That one is kept until it has reached the present, and is then replaced every 128 epochs, to take in what those nodes have said meanwhile.
The scouts of a hub's own rules are charged to their groups, and are put aside with them.

When a hub's own groups do not fit together, `HeavyGroups` lets those with the oldest open instances go first. One that waits for a lagging node would stay the oldest. So once it has been judged by all that
the other nodes have, it goes to the end of the queue. It regains its place when that node has caught up, or has moved while the hub declares no epochs.

## Routes

Every route gives the same answer, so monitors need not agree on them.

| an obligation about | goes to |
| --- | --- |
| the owner's own node | its settler, with no message |
| one other node, which this owner asks six times an epoch or more; or twelve, if it has few events for so many flows | that node, once a connection is up. So does a burst of over 4,096, or of more than an idle node's credit |
| one other node, less often | the owner's hub, whose router puts it in one message with those of other owners; or the key's hub, if a [rendezvous](#rendezvous) serves its index |
| a group | the hub that the key's digest chooses |
| anything that a rule of `on epoch` or `on start` reads | the hub of each node concerned |

A hub that ignores probes for 4 s is replaced on these routes by the next one. A very slow hub looks the same, so each silence that ends makes a monitor wait longer the next time, up to 20 s.

### Rendezvous

A router has two ways to serve an obligation about a group. It can ask every member. Or it can run a **rendezvous**: the members **feed** it the epoch and a short
fingerprint of each event whose key belongs to this hub, and it joins those with the obligations, whichever comes first.

1. A fingerprint that does not fit proves that the event is no match. A member's watermark vouches for its feed too, which is how the router knows that there is no other.
2. One that fits proves nothing, and is only a **candidate**. The router **fetches** the rest of that event's digest from its member, with any fields that the obligation wants.
   If it has lately seen exactly one digest that fits, it guesses that one, and the member sends only a check of all the guesses in its message.
3. The router then answers by itself. It keeps the digest, so further obligations that meet the same event need no fetch unless they want fields.

Until a fetch has been answered, a `WatermarkHold` keeps the member's watermark from covering that obligation or that epoch. An obligation that reads a state is
not answered at the rendezvous, but forwarded to each member whose feed has had its key.

There is a candidate for each pair of an obligation and an event, so a `CandidateRoom` bounds those that wait. If that or the room for matches is full, a new obligation is forwarded to the members that fit.
One that is waiting when a new event finds no room is given back, and for the next second or two all that fit that member are forwarded to it.

A hub that trades packets with all nodes anyway tells them which indexes it serves. Owners then send it fingerprints instead of whole digests, and send it their thin flows to
single nodes too. If the hub cannot answer such an obligation after all, it gives it back with the status `REPEAT`, and the owner asks again with the whole digest.

`RendezvousPlanner` compares the bytes of feeding and asking every ten epochs, for each index. It goes by rates alone, and never by whether anything is late. For what is
waiting when a rendezvous closes, the members are asked. A router keeps nothing durable.

#### Obligations that are older than the feeds

After a restart or an absence, owners ask about epochs that a rendezvous was never fed, or has forgotten. To ask every member about each would multiply the backlog by the size
of the group, so that is done only for a few a second. For the others `PastSearch` has the members feed those epochs from their journals, in slices, once for all obligations.

- A **pass** joins these keys with the waiting obligations as they come, and forwards an obligation only to a member that fits. It keeps the keys for later obligations while they fit in the heap.
  If they do not, the obligations that come during one pass share the next.
- An obligation is deferred while members read for it, and until each late copy has been answered. Its matches travel meanwhile.
  Once its past has been searched, a fit forwards only the epochs beyond the member's watermark, as for any other obligation.
- A member that has no later epochs, or has been silent for 4 s, defers nothing. Its `PastFeed` holds back that member's watermark instead, until it has caught up.
  A member that speaks after that is waited for twice as long the next time, up to 32 s, or members that are slow in turn would let no search end.
- The same kind of feed fills the gap if a member's live feed begins only after the pass ends.
- A state's past keys come from memory. If the settler has left those to `OldStates`, it feeds the keys of that snapshot, and then those of the state's events in the journal.

Late copies that cannot be avoided, as for an index with no rendezvous, wait in `CatchUpRoom` until the hub has room for them. If a node then stays silent, the obligations
that its copies defer are given back, and the node's watermark is held instead.

### Routers on several threads

A hub with much to route runs several routers, its **shards**, each for a part of its keys. A shard has its own session with each node, and shares no state with the others.
In each step the hub's main thread posts them their messages, waits while they run side by side, and collects what they wrote. So a step has the same outcome on any number
of cores, and the simulator runs them one after another. `Multiplexer` puts the messages of all shards for one node in one packet. The log, the rules that no event triggers, and
subformulas about a group stay on the main thread.

### Watermarks

A watermark is a pair: an epoch, and a count of the session's messages. It speaks only for the obligations in those messages, and only for those that are **due** by
that epoch, meaning that silence so far could decide something. A settler sends one when an obligation is due. Otherwise watermarks only ride along.

A router merges the watermarks of all its nodes into one common pair and a list of exceptions. So it speaks for hundreds of nodes in a few bits,
and a slow node holds up only the instances that need its silence. `NodeLink` holds a node's watermark back until the node has answered for
what was forwarded to it. If an obligation that is due waits behind fresher or cancelled ones, it asks the node to answer at once.

Once a watermark has covered an epoch of an obligation, no match of that epoch may follow, whoever restarts.

- **A settler** says nothing about an epoch that it has not reached. It reads a state's value when it reaches the window, and it feeds a state's keys once it has reached the feed's first epoch.
- **Through a rendezvous**, a member's watermark vouches that nothing fitted in any of the obligation's feeds, or else that the member has answered. It covers the obligation only once all those
  feeds have begun. A fit before then forwards the whole obligation, and keeps it uncovered until the answer. A fit after that forwards only the epochs beyond the member's watermark.
- **Across a restart**, what the old process vouched for stands. Its successor is asked only about later epochs, and a router says nothing new of it until it has caught up with the old watermark.
- **A match that comes late all the same** is a defect. Owners and routers drop it, log it and count it in `obligo_late_matches_total`.

An instance sleeps until the slowest of its nodes reaches the epoch that it awaits. One that counts nodes or reads a state also wakes when any node that matters moves at or beyond that epoch,
which `WatermarkWaiters` finds by comparing watermarks one by one.

## Keys, and the chance of a false match

The engine compares keys by a **digest** of 96 bits, from two PolymurHash functions that the deployment's `digest_secret` chooses. A text is first
replaced by 128 bits from the same functions. A key travels in one of three forms.

| form | goes | is |
| --- | --- | --- |
| structured | from an owner to a router | the key itself, as a known shape and small steps from a recent key. It suits serial numbers |
| whole digest | to a router that has no rendezvous for it; anywhere after a false match, or for a very long window | all 96 bits |
| **fingerprint** | to a settler or a rendezvous | the digest's first bits: enough to tell it from the settler's keys in that window |

A fingerprint can match too much but never too little, so silence is still proof. It is bound to the first key that it meets. The message that
brings first matches carries one 64-bit check of the whole digests that were bound, and the asker compares that with its own. If they differ, it
believes none of those matches, and asks again with whole digests.

That leaves two ways to a wrong verdict. These estimates are for a year of [Meridian](../../docs/benchmarks.md) at full size, which is 3.2 × 10^7 seconds. The rates were
counted in the simulator, over three seconds at commit `36c2c7a`.

1. **Two keys have one digest.** Settlers take 1.55 million obligations a second. Count every event that a settler has in an obligation's window, up to five minutes of it, as another key,
   whatever its type. That makes 1.7 × 10^11 pairs a second, or 5.5 × 10^18 a year. PolymurHash computes modulo 2^61 - 1, so a digest is worth 61 + 32 bits, and a pair collides
   with a chance of 2^-93. The product is **5.6 × 10^-10** a year.
2. **A false match, or a router's wrong guess, passes the check.** Fingerprints are made just long enough that one message in 160 has a false match at a node, and one in 1,280 at a router.
   That came to about 10 a second, or 3.2 × 10^8 a year. Each passes with a chance of 2^-64, which gives **2 × 10^-11** a year.

Together that is under 6 × 10^-10 a year. Four things limit the estimate.

- It treats the hashes as uniform, which is assumed and not proved. The proved bound for the worst pair of 16-byte keys, 2^-56.2 for one function, is weaker.
- It is Meridian's. The first figure grows with the windows, and with the events of the nodes that are searched. Busy rendezvous make about 200 wrong guesses a second, which adds 3.5 × 10^-10.
- The hash is not cryptographic. Somebody who knows the secret can make keys collide, so keep it from ledgers.
- A small fixed `fingerprint_bits`, or a sudden rise in a node's rate, causes more false matches, and the second figure grows with them.

## Messages

Two monitors share one **session**, in which each both asks and answers. A whole message goes through one arithmetic coder, whose odds both ends learn as they go.

`transport` is the only layer of the monitor that sends obligations and answers again, and it never does so on a timeout. The sender asks how far the receiver has
come, and the receiver says what it lacks. A message is acknowledged when it has been taken, and a sender waits once 48 segments or 1 MiB are unacknowledged. So a slow
receiver slows its senders, and overload does not multiply traffic. Each segment and each acknowledgement has a digest of the stream so far. If one does not fit, or an end has forgotten what it
acknowledged, a monitor was [put back with its memory](../bugs/w22-a-stream-went-back.md), and the session begins afresh.

Messages wait in order to share packets. Each leg has a deadline that counts from the end of the epoch that the news is about: 1.4 epochs for an
obligation, 2.35 for its answer and 3.1 for the record, or 1.8 and 2.7 for the first two at a hub. So a late leg takes time from the next. A chain, with its two round trips, counts as an epoch older, and so does a fetch. Messages
carry the age of their news, and no two clocks are compared.

Nodes send at the end of an epoch, so their packets reach a hub in a burst. The hub sends in one **round** an epoch, just after that burst, and `Rounds` finds the moment from
the arrivals. What cannot wait leaves in one of two slots between rounds. Fetches always leave in the coming round, and the members of a busy rendezvous feed it in every epoch.
That leaves one round to spare, for a wrong guess.

Below the monitor, two processes share one TLS connection for each port. On the monitoring port, a connection that has carried some dozens of packets
also agrees on DTLS keys. Connections to hubs, up to 32 of them, are made and get their keys at the start. Its packets then go as datagrams, for 47 bytes each instead of 129. Datagrams are
numbered, and each says how many have been read the other way. On a hole or a missing receipt, what is in doubt goes again by TCP, and
datagrams rest until a probe gets through. Bulk takes TCP too.

### Lost links

Two leaders that lose each other both keep their majorities, so nobody takes over. A monitor that has called all of a peer's replicas for 2 s in vain therefore pings them through a
**relay**, and tries another each time. The relays for two participants are the replicas of one hub, leading or not: the one that is an end of the link, if there is one. They keep nothing.
Both ends then send all by the relay that the ping came through. Each pings directly once a second, and goes back when that is answered. `Detours` does this, below the streams.

## Exactly one verdict

Each owner and its partition keep the same **pending set**: the owner's open instances, by epoch.
The owner sends **records**, in sequence, that declare new instances and decide open ones. The partition's
**state machine** applies them and lets each verdict through once.

A new monitor first takes the owner's **lease** from the state machine. That fences the old one, gives the new one its
**fencing token**, and returns the pending set. It then reads the triggering events of what is open from the
journal, and asks again. [verdict-records.md](verdict-records.md) has the protocol and the codec.

A close ends every open instance at once. So a node takes it only when the last epoch's record is due, and the verdicts that
this epoch proves need not queue behind the evidence of the undecided.

## Restarts and absences

Hubs tell every node of each new lease. When either end of a session restarts, both forget it, and each open obligation is asked again from its last
watermark. A dead process's request for the lease may arrive after its successor's, in the same term. The hub then keeps calling the lease's holder, so the successor
sees a later fencing token than its own, and takes the lease again. A settler drops the obligations of a peer that has ignored its probes for 30 s.

A node asks again at once only for the instances of its last 64 epochs. The obligations of older ones wait with no source, so that no watermark covers any more of them, and go behind its new epochs, the last asked first.
`CatchUpPace` sends these in rounds, each once the peers have read the last or after 2 s. A peer that has ignored its probes for 2 s is not waited for. So it does for what a successor recovers, and for what comes back from the spill store.
A successor that has had no watermark yet from a node that it needs opens no more old instances for up to 2 s, since that node may not be away at all.

A message that cannot be read makes the rest of its stream useless. The receiver has both ends start their session afresh after 2 s, or up to 64 s if that keeps happening.
Until then a session that has read part of it sends nothing, since its watermarks would vouch for obligations that it never took.

A settler keeps in memory the recent history of each index that somebody asks about. An obligation about older epochs is **deferred**: no watermark counts
for it until `Backfill` has read those epochs from the journal, in one pass for all that need them. A new history takes new epochs at once, while `HistoryLoader`
reads its past, in one pass for all whose pasts are about as long. A deferred obligation is not looked at until what it waits for has been read. Each kind of reading has
its own share of a step, which grows with the new epochs that the step took. So it outruns the present, even at a node that is behind.

A node that is more than `lag_epochs` behind an owner is not asked about epochs that it is nowhere near. It is asked to say when it gets there. Instances
that wait only for it leave memory for the **spill store**, as a few bytes each, and are read from the journal again later.
What waits for several nodes is resumed when at most one is still away, or 3 s after the first. If the rest of their group is still being asked, one obligation then replaces both.

Every 300 epochs a monitor saves a checkpoint, with its states and the residuals of its old instances, and announces its
**low watermark**: the first epoch that it could still ask anybody about. Journals are trimmed below the lowest of these, but for the retention. Residuals
are written a slice at a time, and a checkpoint that outweighs its epochs' events is taken up to four times less often.
A long-open instance that is decided stays in checkpoints for as long as the retention, in case a log that has gone back opens it again (`DecidedInstances`).
A successor works through all events since the checkpoint, so a busy node with replicas takes one after 250,000 events, if that costs less than a byte an event.

## Overload

A monitor that falls behind must not make more work for anybody, or it would never catch up. New processes are several times slower until their code is compiled, so every start is such a case.

- **A node's settler goes before its owner.** Settling is the smaller part, and other nodes wait for it. So a busy node makes only its own instances late, and its backlog waits in its journal.
- **The past stays in memory while an owner is behind.** Messages say how far that is. `Retention` then has settlers and routers keep up to eight times `lag_epochs`, where they usually keep two and a half times.
  An owner that is more than seven times `lag_epochs` behind is served from the journals, which the members of a group [feed again](#obligations-that-are-older-than-the-feeds).
- **Owners wait for a slow hub.** If a hub leaves a message unread for 1.4 s, `Backpressure` stops the owner from starting epochs, and then lets it catch up at twice the usual speed, or 4,000 instances a second if that is more. It does not take that hub's nodes for lagging.
- **A peer that is behind gets fewer and larger messages.** Once it has left one unread for 0.9 s, it is sent two a second.
- **A hub reads a bounded amount in each step**, in the order of arrival, so it still answers probes. Meanwhile `WatermarkSlack` lets its watermarks wait until nearly all nodes share one pair.
- **No rendezvous closes while something is behind**, since less is then asked than the events call for.
- **News that is late in any case is not hurried.** It travels with the latest epoch's.

[The journal](../recovering-from-overload.md) has the measurements.

## Budgets

A monitor has a `Budget` of work and of heap. `HeapShare` [divides](limits-and-heap.md#the-heap) the heap, and the monitors of one process share it through their accounts with a `ProcessHeap`. Work is counted, so the simulator repeats it exactly. Only costly work is timed as well, by a stopwatch that stands still in the simulator.

- A node takes new epochs first, then the past that others wait for, then its old instances, and last its costly ones. It catches up no faster than its peers take its messages.
- An instance is **costly** if one of its obligations holds over 400 matches, or if its rule has lately taken more than its allowance, in turns that the length of its formula does not explain. It then waits in its rule's queue, and the rules take turns.
  A turn ends after 5 ms. The further the processor falls behind the work's price, the less of its time costly instances get, down to a fifth.
- The nodes of a partition may have 32,000 broken and undecided verdicts on their way to the log between them, and each at least 8,000. A rule that fails while an owner's `FailureWindow` is filling counts as costly.
- A settler estimates the heap that its states take. When the keys that are on fill their share, ingest refuses the events that add keys. Their past has what the keys leave. If it outgrows that,
  `OldStates` keeps only a `StateSnapshot` at the first epoch that the journal must keep, and replays the journal from there for the keys that deferred obligations may have. So it does for what is seldom asked about, if the past takes a quarter of the share at a checkpoint.
- An owner estimates the heap that its instances take. Near the end of their share, ingest refuses events unless a node is late. At its end, it opens no more.
  If they outgrow it, `InstanceRoom` has the newest evicted. Those are read from the journal again, or kept as `StoredGroups` if a checkpoint holds them. A successor opens its instances in slices in the same way.
  `LastingGroups` has instances with a distant deadline, or none, [take turns](../bugs/h65-open-holds-fill-a-node.md) in memory once they fill the room here or at a peer.
  `KeptResiduals` holds their progress between turns. `Postponement` leaves further instances with no deadline [in the journal](verdict-records.md#postponed-instances) before they fill the pending set.
  `IngestGate` lifts a refusal that would [keep room from being freed](limits-and-heap.md#why-nothing-waits-in-a-circle).
- A settler keeps at most `history_events` events for each index, and one share for all of them. It reads older ones from the journal.
- A settler or a hub never turns an obligation away. As its `ObligationRoom` fills, it tells the owners that have asked the most to refuse events, and then to start no more epochs.
  It repeats that twice a second, and an owner forgets it after 5 s, so a monitor that has gone holds nobody up.
  Its messages also grant each asker `Credit`. An owner that has used that up opens no instances until the peer has acknowledged them.
  What is asked or forwarded all the same is `Withheld`. It belongs to no message yet, so no watermark covers it, and a `WatermarkHold` lasts until all that was withheld before it has been answered for.

[The journal](../obligations-and-routers.md) has the measurements, and why the engine is as it is.
