# Trimming each journal by its own claims

## The problem

Every owner told its hub the first epoch that it could still ask about, less the longest look-back of any rule. Every journal was trimmed to the least of those. So one silent node, one open instance of a local journal, or one rule that looked back a day at one node, held back every journal. Two marked tests showed the last two.

## What a journal must keep

An owner that is away may come back with events of any epoch since it left. Their instances can ask any journal that its rules name, and any journal at all if a rule takes its place from a field. To drop those epochs would make such instances `undecided` though saved events decide them. So those journals must grow, or be copied elsewhere, whatever the design. What can be won is all the other journals.

## The design

An owner now also tells its hub a **claim** for each journal: the first epoch whose instances may still read it. No look-back is taken off; the journal's own node does that, with the longest that reads *it*.

| who | claims |
| --- | --- |
| a node's heap | its oldest instance, or its next epoch |
| its stored instances | for each node, the cursor for that node. If its rules have steps, the steps' floor everywhere |
| a local journal's store | its oldest instance, since the rows may have to be made again |
| a hub | for each rule of `on epoch`, what it has yet to read of its nodes, and its own next epoch everywhere |
| an owner that has not been heard from | epoch 0 |

The hub drops a node's claims on journals that no version has let it read. It sends the least for each journal to the other hubs, and one number to each of its nodes. Equal neighbours are coded as runs. Hubs send no claims while the old minimum is within four checkpoints of the present.

**A version that somebody does not know yet** could let an absent node read another journal. No owner passes a version's notice without knowing it. So the hub's claim on its own next epoch covers the readers that it has not heard of, and a node's claim on its own journal covers the look-backs that it has not heard of.
A closed node has no such claim, and may never hear of the version. Its journal does not grow, so it goes by the old minimum, which is therefore kept. Both bounds are sound, and an open journal takes the later.

**A change of the rules** used to rely on every journal having the longest look-back. Now a look-back of over 600 epochs is kept only where it reads, and a change logs its `Shortfalls`: how far each journal was kept, and who must wait. Shorter ones are still kept everywhere, so a cluster with no long look-back logs the same bytes and starts its versions when it did. A node that is not listed yet counts as keeping the longest, or it could join no group that a long rule reads.

## Options that were left, on paper

| option | why not |
| --- | --- |
| Send every owner's number to every node, which knows the rules | 400 numbers to 400 nodes every few seconds |
| Let each owner say which journals it reads | the one that matters is away, and a new hub has never heard it |
| Log a larger look-back for a rule that reads a short journal, with no new format | the next version could not keep that rule's start, and would leave a hole in its instances |

## What it costs, and what is left

- A rule that moves a long look-back to another node, or whose group gains a listed node, must now wait as a new long look-back does.
- An instance in the heap that waits for a silent node holds all that its owner reads, until it is stored. A stored one that waits for a large group holds all its members. That goes one step, and no further.
- A node that once had a rule that reads a journal counts as its reader [until that rule's windows have passed](bugs/k97-a-former-reader-held-a-journal.md).
- While the old minimum is stuck, a journal can keep a long look-back twice, if a step or a hub's rule reads it: their floors have it taken off already.
- Nothing was measured on real processes. `JournalClaimsTest` runs each row of the first table with no retention, through restarts and changes.
