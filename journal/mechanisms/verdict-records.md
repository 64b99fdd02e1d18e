# How verdicts reach the log

These notes describe commit `718aee42`. The [manual](../../README.md#the-manual) describes the present.

This is the `verdicts` module. [internals.md](default-core.md) says where it sits.

An owner's **pending set** is its open instances, kept by epoch. An **entry** is one triggering event with its rules. The owner reports changes to
the set in **records**, and its partition's replicated **state machine** applies them to its own copy. A **lease** lets only one monitor write for the owner.

## The lease

A monitor asks for its owner's lease with its Raft term and a random nonce. The state machine grants it unless the term is
below the last lease's, or the nonce has had the lease and lost it. Asking again gives the same answer. A monitor whose first
rule set, topology or placement differs from the log's is refused, with a message for the operator.

A journal that loses its three disks loses its terms too. So a leader that is denied, and then still has its majority, asks again with a term above the lease's.

The grant carries the pending set, about 4 bytes for each entry. The monitor fetches it in chunks of 768 KiB, one at a time.
Equal pending sets give equal bytes, so the transfer carries on if the hub moves. The monitor asks every 700 ms, but one hub repeats a large
chunk only after 1, 2, 4, 8 and then 16 seconds.

## The stream

Under a lease, the owner's records form one stream of bytes. It travels in segments that name their offset and the lease's **fencing token**, which rises with each lease.
The state machine takes the part of a segment that continues the stream, applies each record that is then whole, and acknowledges
the offset. So a repeated segment does nothing, and neither does one from a fenced monitor. After 700 ms without progress the
owner sends the first KiB that is not acknowledged, as a probe, and the rest only if the answer shows that it was lost. At most 3 MiB are in flight, and with 4 MiB waiting the owner declares no more
epochs. The hub only gathers segments into commands, at most one in 12 ms; the offsets are in the log, and outlive it. It proposes a segment
once more if that has overtaken an earlier one.

An acknowledgement also gives a **window**: how many bytes of the log's heap the epochs that are declared after that offset may take. An owner that has used it up
declares no more, and asks again with an empty record twice a second. So does one that has [postponed](#postponed-instances) epochs, while the log says that it is short of room. These two are the only part of a reply in which replicas may differ. [limits.md](limits-and-heap.md#the-heap-of-the-log) says how it is chosen.

A segment also says whether all before it was acknowledged. If the log lacks any of that, or the lease itself, it has been restored from a copy. It then [halts](control-log.md#finding-a-log-that-has-gone-back).
A quiet node sends no segment, so each new hub also asks each of its nodes what it has had from the log. Until all have answered, the hub does not say that everything is logged.

A record is read and checked whole before any of it is applied. The state machine refuses one that declares an epoch again, decides an
instance that is not open, was made without a version of the rules that it needs, or fails its 16-bit check. That ends the lease, and a new
monitor starts from the pending set as it was. Except for a missing version, a refusal shows a defect, and each replica logs it as an error. It stops none of them,
unless the leader that first applied the record [could read it](storage.md#what-is-on-disk).

## Slices

An epoch with more than 4,000,000 instances, or fewer with a heap under 512 MiB, is declared in **slices** of whole events. Each record, and the pending set, says with
which event the rest of the last epoch begins, so a successor goes on from there. For a change of rules the epoch counts as declared from its first slice, and for the low watermark from its last.

A slice adds its entries to those that the epoch has open. At that moment those lose the rules whose instances are decided, and the owner opens such groups anew. The next slice waits for room as a new epoch does. It also waits
while the epoch would have more than one open instance for each 64 bytes of the owner's heap.

## Postponed instances

No epoch need ever end an instance with no deadline, so these could fill a pending set for good. Before they do, an owner declares its epochs with only the rules that have a deadline. A record says so, and the pending set
lists such **postponed** epochs as runs, so the instances that are left out take no room at all. Whether a rule has a deadline goes by how it is written.

An owner postpones an epoch in these cases:

- Its pending set has borrowed half of the room for open instances, or the log says that it is short: less than an eighth of its room is free, and this owner's window is less than an eighth of its set. Besides, instances with no deadline are taking turns, or are most of its entries.
- The epoch alone has so many instances with no deadline that they could stop its slices.
- There are 1,000 runs already.

When there is room, it **resumes** the first postponed epoch: it reads that from its journal, and declares it again with only the rules that have no deadline, in slices if need be. If the epoch is still pending, they join it as a slice does,
in entries of their own behind the others. They may bring it an eighth over the number of open instances at which other slices wait. So one event may have two entries, and a checkpoint's group belongs to the one that has its rules. The state machine refuses a record that resumes any other epoch, or that has a rule of the wrong kind.
For the low watermark and for `status`, a node has come only as far as its first postponed epoch.

## The shelf

Under the new core, an instance that its owner's [state store](durable-path.md) has saved leaves the pending set at both ends. The log keeps it on the owner's **shelf**, on disk, and the owner keeps only a count.
So a lease and a snapshot carry the young instances alone. An owner that has never shelved anything writes the same bytes as if there were no shelf.

A second kind of record says one of two things:

| record | what the state machine does |
| --- | --- |
| shelve the next so many instances of these rules, at most 65,536 | moves them from the pending set to the end of the shelf. It refuses if they are not open, or if their epoch may still gain instances |
| a verdict for this epoch, entry and rule | logs it if that instance is on the shelf, and takes it off. **Otherwise it drops the verdict**, since a store may still have the row of an instance that is decided |

An owner whose store is lost or old asks the log which shelved instances are open, 32,768 at a time, and copies them from its journal again.

The newest 4,096 instances of a shelf are in the heap and in snapshots. The others are in sorted files of up to 262,144, at 2 to 4 bytes each. A file never changes: a verdict reads one block of 256 instances, and leaves a **mark** in the heap.
Once a 64th of a file is marked, it is written anew with its smaller neighbours. All of that depends on the log alone, so every replica has the same files. [storage.md](storage.md#what-is-on-disk) says how they are kept,
and [the journal](../bugs/h66-old-pending-epochs.md) has the figures.

## Runs of a hub's epochs

A hub has one entry for each epoch, with its rules of `on epoch`. Once they are over 128 epochs old, neighbours that have the same instances open are kept as one **run**, which takes the room of a single epoch.
So a rule that decides nothing for a year takes no more room than after a minute. A run ends with its version. Records know nothing of runs: each end takes an epoch out of its run to decide an instance, and puts it back after the record.

One event may decide a whole run, of any number of rules, so a hub gives those verdicts in parts, oldest first. The old epochs and the broken or undecided verdicts that the log has yet to acknowledge may take a quarter of its share for open instances, and at most 8 MiB,
which is some 10,000 epochs of one rule, or 80,000 such verdicts of many. The rules take turns at that. Besides, a block of a rule that owes no more than 16 old verdicts gives them at once, so one with a long deadline stays on time. While the log is full, verdicts that would split a run wait.

## Versions

A **version** is one state of the rules and groups. It has a **start**, and a **notice**: the epoch that no owner may get past
without knowing it. Each record names the newest version that its owner knows, and the state machine refuses one that is past the notice of
the next. [changing-rules.md](../../docs/changing-rules.md) is the operator's view.

[The control log](control-log.md#grants) makes versions, and gives them to the partitions. An owner tells its hub how far it has declared every 20 epochs, and ahead of its record after a leap.

A version travels and is logged as an **amendment**: a patch of the text before it, and which rules are kept. Learning it compiles
nothing. Each process does that on a spare thread, after a random wait of up to 2.5 s, and a thread that needs the result sooner makes it itself.

Each hub then asks its owners which versions they have, until they have them all. A grant names the versions that its pending set needs. An
owner that hears of one after passing its notice gives up its lease, and its successor starts from the pending set in the log.

A rule starts later than the notice by as much as it looks further back than journals are sure to reach. The amendment carries those look-backs, and `RuleStarts` has the outcome. An owner announces a low watermark only for what is logged,
so one that does not know the version cannot raise its low watermark above the notice less the old look-back. A hub with no rules has no low watermark
at all; others stop believing that as soon as a change is announced.

The instances of a version's `on start` rules are declared apart from those of any epoch, as soon as their hub knows the version. So they exist whether or not a ledger gets that far.

A version has an **id**, a digest of it and all before it. Leases, records, sessions, checkpoints and caches go by that.

## A monitor that is put back with its memory

It writes other bytes at the same places in its streams, so each piece has a digest of all before it. If that does not fit, a peer begins their stream afresh, and the log ends the lease.
Each fencing token after an owner's first skips a random number up to 2^20, so two histories are unlikely to share one.

## What is in a record

Both ends know the rules and the open instances, so a record holds only what the state machine cannot work out. All of it goes through
one arithmetic coder, whose probabilities are learnt as the lease goes on, and are part of the log's snapshot.

| what | how it travels |
| --- | --- |
| a triggering event | its index, and the number of its list of rules in a dictionary of the owner's 4,096 commonest lists. A list that is not there travels as the event's type and the **predicate class** of each tested field. Classes are the bands and named values that triggers can tell apart, so the state machine can look up the rules |
| a verdict of `met` | a bit for each entry that could have changed, then one that says that its instances are decided as those of the same kinds were last time, and one for each whose deadline at another node has come. The probabilities depend on the entry's age against its rules' deadlines, so these bits cost next to nothing unless they say when an awaited event came |
| `broken` or `undecided` | its place, its event unless that was sent lately, and its reason as a known wording and its numbers |

An epoch that a record does not touch costs nothing, and a large one that is barely touched lists its entries.
A record also tells when its verdicts came, so many small records cost more bytes than a few large ones, and much more time.
[The journal](../rule-list-dictionary.md) has the figures.

## Limits

- An entry of a recent epoch takes 16 bytes, and 4 for each of its rules. An epoch that still has open instances after about
  100 epochs is **compacted** until it is next used: its closed entries then take nothing, and an open one 3 bytes and 1 or 2 for each rule.
- A shelved instance is charged at most a quarter of a byte of the log's heap, and each owner's newest up to 160 kB. Blocks are read on the thread that applies the log, so a shelf should fit in the page cache.
- An owner's dictionary holds at most 4,096 lists and 65,536 rules, and evicts the rarest. It starts empty with each lease and each version.
  With the probabilities, it takes 60 to 120 kB of a snapshot for each owner.
- One epoch of one node may hold 2^24 triggering events, and its open ones 2^30 instances.
