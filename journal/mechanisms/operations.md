# Placement, fencing, sources and explanations

These notes describe commit `718aee42`. The [manual](../../README.md#the-manual) describes the present.

## Placement

`place` puts each journal on three machines of its node's site, and gives each site its own partitions of the log, about one for
every 50 nodes, and at least two in all. A site with fewer than three machines borrows from another, and its acknowledgements then wait for that site.
A partition is led from its own site, and has its other two replicas in two other sites. So no verdict is lost with a site, and each commit of the log waits for a round trip between sites.
With two sites, add a machine in a third as `--witness NAME,SITE,HOST`. It gets no nodes, but holds a whole replica of every partition and may come to lead one. `--allow-two-sites` does without it: a site then holds two of its partitions' three replicas.
With one site, everything is in it.

Put a few seconds of typical events in the folder's `trace/`. From their first 100 epochs, `place` learns each node's rate. It evens out the load over the sites and
their machines, and marks a node of 10,000 events a second or more as **busy**. Without a sample, all nodes count alike but those that `--busy` names. Room is kept
for each partition's leader, which in a large cluster gets a machine to itself. Where a site has three machines for each of its partitions and three more, every replica of the log is a process of its own.

The sample also shows how many obligations will pass through the partitions' leaders: those about groups, and those about a node that is seldom asked. `place` gives each leader a router thread
for every 45,000 of them a second, up to four. Such a leader wants a machine with that many cores, and three more. On smaller machines, ask for more `--partitions` instead. That costs
messages, since each leader trades packets with every node.

`./obligo node DEPLOYMENT PROCESS` runs a single process, for systemd or a container; Kafka needs one more. Start them in any order. `GET /healthz` gives
200 once what the process should lead has a leader and the process has caught up. After a start it also waits until its rules are compiled, then for up to 10 s
until it leads, and then for up to 5 s until its monitors have their leases from the log and its links to the hubs are up.

## Heaps and warming up

- Busy nodes get a larger JVM, and hold each other's journals, so that whoever
  takes over is sized for it. Leave each process room to lead two nodes.
- If any node is busy, a machine's processes take their heaps at the start, on huge pages: up to 800 MiB for an ordinary one, three times that for a busy node, five times for the log of a site that has one, and half the
  machine's memory in all. Where that would leave one under 400 MiB, they start small instead. Beside a busy process, ordinary ones run at a lower priority. Any heap may grow to half the machine, within 3 to 8 GiB. A process
  whose heap is full exits. A node's open instances may take a quarter of it. Each triggering event counts at its size, some hundreds of bytes if it is small, with 300 more for each obligation.
  If deadlines of hours keep more open, raise the limit in all processes: `OBLIGO_PROCESS_OPTS=-Xmx12g`.
  A limit below the heap that a process starts with, which is 96 MiB or more, keeps Java from starting at all.
- If any node is busy, each process **rehearses** before its first start, so that the first epochs meet compiled code: it runs your rules on a few
  nodes inside itself, with made-up events. That takes about 15 s of a core, or a minute and 1 GiB for a busy process, and two minutes at most. The first line of its log says how
  it went. A restart does not rehearse, nor does a machine with over three processes to a core.

## Certificates

Processes always speak mutual TLS 1.3 to each other, with certificates from the cluster's own authority that last ten years. A
certificate names its process and its generation, and a process can speak only for the seats that the deployment gives it. The one exception is that a replica of the log passes packets on
in their senders' names: to and from its own hub, and between its partition's nodes and others. Datagrams are DTLS 1.2, with the same
certificates. Clients always need a token, except for `/healthz`, `/openapi.yaml` and the console's own files. A process does not
listen for plain HTTP beyond loopback unless `insecure` is set.

Whatever its umask, a process makes its files readable by its own user alone, and closes its data folder to others if it finds it open
(it warns if another user owns it). The commands do the same for secrets, logs and all else that they put in `--data DIR`. If you send a process's
standard error to a file yourself, or copy secrets to a machine, their modes are yours to set.

While a process cannot read or parse that file, it accepts only the tokens that it
can still see in it, and answers others with 503.

## Fencing a replaced machine

`replace` raises their `generation`, in the deployment file and in their new certificates. A process hears only the generation that its own file names, so the new ones
wait until the other members of their groups have the new file. A process that has read it does not start from an older one. If the old machine wakes, the first process that it reaches tells it,
and its processes stop for good.

With `journal: local`, the old machine may be running but cut off, and no other replica would refuse it. So such a node answers its ledger only under a lease from a majority of
its partition's three seats. A seat in the node's own process counts. The lease is renewed every 3 s and lasts for 30, and a start or a pause of over 5 s ends it. Without it the ledger gets 503.
The new machine gives 503 until two of those seats have heard it, and for 33 s more. It needs all three if either of the two has ever been replaced itself. From then on the old one answers nothing.
All that the old one had saved is lost with its disk, and the ledger sends it again from the new one's position.

## A journal that was lost

A journal learns of its loss from the verdict log, so it answers 503 after a cold start of all its replicas, until that log has spoken. If the log is away, it takes batches after 5 s that follow on from what it has.
But it gives no position and no 409, and takes no gap or close. It cannot notice the loss of epochs that had not reached the log: the ledger's 409 is then the only sign.

## Costly rules and silent ledgers

A rule with a hot key, or with windows that hold many matches, can need more work than a node has. That rule is then late, and other rules on the
same nodes are not. After about a second, `status`, the console and `obligo_costly_instances` name it. It catches up by itself if the load passes.
Changing or removing it with `--abandon` frees the nodes at once. Without that, its open instances are still judged. A rule that breaks tens of thousands of times at once is treated in the same way: its verdicts
reach the log only as fast as that can store them. A rule that asks the same node about the same hot key is late with it.

While a ledger is silent or a node is away, the instances that wait for it take a few bytes each, with 32 for each rule of each epoch, and no other ledger is refused for them. When
even those fill their room, an owner starts no new instances, of any rule, and its epochs wait in its journal until that node is back or closed.
That room is the smaller of the node's own and its partition's. Instances that other nodes could still decide stay in memory,
and get their verdicts when those prove them. If their matches pile up, they are judged in slices or take turns.
A node whose states change much keeps a second copy of the keys that were on when the absence began, and reads the rest from its journal later.
That copy counts towards the room for states, so keep what is on at one time under a third of that room.

## When an epoch is sealed

An event goes in the epoch of its own time. An epoch's events are ordered by time, then by writer, then by arrival. A seal proves that nothing else happened, so an epoch is sealed
only when every writer has passed it by the lateness. Verdicts follow within five epochs of the last seal that they need.

| `writers` | a writer has come as far as |
| --- | --- |
| names, given as `?writer=NAME` | its greatest time so far, in a record of any type, but no further than the clock. A writer with nothing to say posts an empty body with `&until=TIME`, its own present time in ISO 8601. Without that it gets 400, since a network may have delayed it |
| `"any"` | the writers' clock. That is held back by a post that is still being answered or shows a backlog, and by a replica that has been silent for a second. A writer that has posted at least every 2 s for 5 s is also waited for, until it has been silent for `max_lateness`. After its journal was lost, that counts from the first post of any writer. Writers are told apart by `?writer=`, or else by their addresses |

After a node has had no leader, stood still or refused a post, it seals nothing and forgets no id for `retry`. After a longer outage it waits as long as that lasted, up to a minute.
So a failover delays verdicts, and leaves no gap.

**An event that is later than all that can make a verdict false,** since its epoch was sealed without it. With `"any"`, so can the events of a writer that posts seldom and is cut off, or that is cut off for longer than `max_lateness`.
When such an event comes, `status`, the metrics, an alert and the verdict's `explain` all show it.

A source by `arrival` does not wait. An outage then makes its events happen later, which can break a rule's deadline. If that matters, give the records their own times.

## When things go wrong

| case | result |
| --- | --- |
| an event's epoch is sealed, or before the first | it is **late**: it is saved in the first open epoch, and `ObligoEventsLate` fires. No verdict changes, but `explain` shows it beside each verdict that missed it. If it changes or restates a state, its new epoch is a gap |
| two posts have late events within minutes | the lateness widens to twice the worst delay of the last five to ten minutes, up to `max_lateness` |
| a named writer is silent | instances wait, and `status` names it. If it has nothing more, post a record of an undeclared type with the present time in its name. If its events are lost, post with `?gap=true`: the open epochs up to now then end as gaps, with the events that they have |
| a record does not parse, or its time is too far ahead | 400. While its writer goes on sending it, the node seals nothing, and `status` quotes the error |
| a record's type is not declared | it is passed over, or gets 503 if the control log has not confirmed the declarations for four seconds. If the type is declared before the record's epoch is sealed, that epoch is a gap. `apply` refuses a rule that would look for it in earlier ones |
| the data folders are restored from a copy | the time between the copy and the new start is a gap, since writers do not send it again. So is the time for which a whole cluster is stopped to copy it to other disks. With `"any"`, the node cannot know which writers have yet to find it. So it seals nothing, and the gap lasts, until you run `./obligo skip NODE --as gap`, which is the same as an empty post with `?gap=true` |

`status` shows each source. The metrics are `obligo_source_records_total`, `obligo_source_lateness_seconds`, `obligo_source_unsealed_events` and `obligo_source_silent_writers`.

## Clocks

Every two seconds, each process reads the clocks of those with which it shares a replica. A source goes by the time that most of them have reached, so one wrong clock seals nothing early.

They may all be wrong alike, as on one machine. So no source trusts a leap:

| source | if all the nodes' clocks leap ahead |
| --- | --- |
| named writers, or a topic | nothing changes: only their own times seal |
| `"any"`, or a topic with `"idle": "cut"` | it seals by the **writers' clock**: the latest time that any has stated, plus the time measured since. A leap adds nothing to that, and nor does the time for which all its replicas were stopped. Its verdicts are that much later until the next fresh record, or post with `?until=`, and `status` says so |
| by `arrival` | the epochs that a leap of over a second passes are gaps. So is one that takes events while the clocks are set back |

These assumptions remain. `status` says `wrong_clock`, and `ObligoClockWrong` fires, for

- a process that is more than 50 ms from that time;
- a writer whose records' times are more than a second ahead of it;
- a `WallClockLedger` that is further from it than its stated bound.

Nobody can order times that different writers wrote, so an effect may seem to come just before its cause. `./obligo check` warns of each window that stops right at the time of an event from another clock.
Widen it, as the guide does. States, counts and sums are not checked.

## Memory

A process with a replica of a source's node gives 7% of its heap to the nodes that it leads, in equal parts, and its other shares shrink by a tenth. Other processes give nothing.

| part | holds | when it is full |
| --- | --- | --- |
| three quarters | ids, at 25 bytes each: 6.9 million with a heap of 3 GiB, or a minute of 115,000 a second | 429, until some expire |
| an eighth | the events of open epochs | they wait in the journal |
| an eighth | the open epochs that have events: at least 2.5 hours of them, at 3 GiB and 100 ms | 429, at first only for writers that are ahead of another |

A new leader reads the open epochs and the remembered ids from the journal before it answers. Each event is journalled twice: with its post, and with its seal.

## Speed

One node was offered 100,000 events a second for 50 s, three times by each way. It kept up in every run, and every verdict was right.

| way | saved each second, in the second half | unsaved at the end | its process's CPU for each event |
| --- | --- | --- | --- |
| HTTP, from two writers | 99,900 to 100,000 | 0.1 s of events | 11.6 to 12.9 microseconds |
| Kafka, from four partitions, with TLS and SASL, and all verdicts to Kafka | 99,600 to 100,500 | 0.1 s of events | 12.3 to 12.7 microseconds |

The events had 217 bytes, ids and ISO times, and one in ten triggered two rules. The writers held 2% back for 3 to 8 s, which is about what was unsaved.
All processes, the writers and the broker shared 16 cores of an idle AMD EPYC, at commit `0405cd63`. On four cores of a busy machine, Kafka's way reached 52,000.

```sh
source ./obligo; mvn -pl testbed -am test -Dtest=PostsBenchmark -Dposts.seconds=50 -Dposts.via=kafka -Dbroker.tier=4 -Dsurefire.failIfNoSpecifiedTests=false
```

## Kafka

Each partition is a named writer: an epoch is sealed when all have passed it by the lateness. Its events are ordered by time, partition and offset. The offsets are saved in the same entry of the journal as the events.
No partition is read more than 10 s ahead of the slowest, so a backlog waits in Kafka. Ids expire by the slowest partition's time, and not by the clock, and are kept for those 10 s more.

A new cluster begins with the messages that Kafka stamped at most `max_ahead` before its first epoch, and passes over records with earlier times. Give `--first-epoch` an earlier time to read history first.

Every ten seconds the sink notes its cursor, with the ends of its topic. After a restore it goes back to the last such mark that the log has, and reads the topic back from there.
It does not write those instances again, even if a gap has made them `undecided`. So nothing else may write to the topic.

## What a change of rules costs

The times here were measured on the earlier engine, up to commit `e7836e7`, and have not been measured again.

Each process is sent what changed in the text: 144 bytes for one new rule among 5,000. It parses only the rules that changed, and
plans the new version on a spare thread before its first epoch. A change of a few rules among 5,000 does not show in the delay. One that changes nearly
all, as a large group's members do, takes each process about a second of a core, and raised the worst delay from 400 to
480 or 570 ms on a machine with more processes than cores ([the runs](../changing-rules.md#compiling-ahead)).

A version's compiled plan is kept while it has an instance in memory, and the last two plans are always kept. Java's collector takes the others after a time without use, and at the latest before the heap runs out.
Until then they count as used heap. If one is needed again, for a restore, for instances that had left memory or at a node that an old instance asks something new, its monitor pauses to compile it, which makes verdicts late (P8). `explain` then does not say which subformulas travelled.

**Each version's rules stay in every process for good,** also after a restart, and no limit covers them (H63). The new core also keeps every question that any version has asked. Among 5,000 rules that is 0.1 to 0.2 MiB for a change of one rule, and 1 MiB for a change of a group that nearly all of them name.
A plan takes about 1 MiB more at that size, and 35 MiB for 30,000 rules that all differ. So frequent changes under long deadlines, which keep many plans in use at once, need heap for each of those too.

A change needs a leader for the control log, and for at least one partition.

## Explanations

If a part of the rule travelled whole, the story begins with that formula, the node or partition that progressed it, and the trigger's values that went with it.
Only its truth came back. The atoms below it are then what that settler asked.

```
Sent to b through partition 0, to be progressed there:
  count[0,5](reply(id == q.id) at b) <= 50
  with id = 1
```

This part is no recomputation: the owner remembers the last subformulas that it sent, up to 262,144 or a 64th of its monitor's memory, until it restarts.
For an older instance the story says that its owner cannot say.

### On the new core

Stories and searches cover the whole language. No part of a rule travels whole, so `sent` always says atoms.

- A total lists each event that went into it. What is left to prove shows a total, a `some` or an `every` whole, until it is decided.
- An atom whose key or place comes from a bound event is asked once for each such value, and appears from that event's epoch on. A test that names a bound event
  and is no part of the key is applied by the owner, so the events that are listed may fail it.
- One story asks at most 1,024 such questions, and a node gives it about 2,000 matches. If those prove no verdict, the outcome is `unknown`.
- A state with at most 4,096 saved values at a node is known as far back as the journal. In a larger one, a key that was last set before the journal begins may be
  forgotten, and the notes then say that its retention has passed.
- If the journals cannot tell the story of an open instance that is in the state store, its owner tells it from there, however old it is: the trigger, how far each node has answered, and
  what is left to prove. Epochs that may have had matches are shown as `not read`. `find` does not search the store, so give the node, the epoch and the index.
- `find` sees long texts cut. If a trigger's condition, such as a `like`, reads an event with such a text and the log has no verdict, the instance is `unknown`. `explain` reads the whole text.

The leader of the instance's partition tells the story, and asks the leaders of the journals over their HTTP ports with your
token. Nothing goes over the monitors' port. A process reads for all such requests on one thread, apart from its monitors, so
they take at most one core from it. A search of all nodes takes that core on every one of them for up to four seconds, and
can delay verdicts where no core is spare: give `--node` or `--from` when you can.
