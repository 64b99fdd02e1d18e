# W52: a lost site lost and reversed verdicts

That a site which holds most copies takes them with it is [an assumption](../what-storage-must-assume.md#a-site-with-most-of-the-copies), and `status` names each replica set that rests on it. What is [still open](#still-open) is a limit of `move`.

## The problem

`place` kept a partition's three replicas in one site, so that no commit waited for another. Once that site's machines were replaced, three empty disks passed each other's gate, and the
partition and the site's journals took themselves for new. In one run, 197,871 verdicts that a subscriber had seen were gone and 30,715 came again as `undecided`, while `status` showed nothing.

## Placement

Each partition now has its leader's seat in its own site, and the others in two more. [Another entry](../losing-a-site.md) has what that costs.
Giving each seat to the least loaded process failed at first: with four equal sites, the last partitions found idle processes only in their own site, and four processes got two replicas. Ties now go to the next sites in a ring.
Journals stay in their site, since every acknowledgement would otherwise wait for another.

## Finding a journal that is lost

No replica can tell, so the witness must be outside the group.

| witness | why or why not |
| --- | --- |
| the generation that `replace` raises | misses disks that are emptied or put back, and cannot tell three replacements in turn from three at once |
| a mark that each journal writes to the control log | more traffic for every node, and always somewhat behind |
| the verdict log, which has the first epoch whose instances the node has not started | chosen. A monitor learns it with its lease, so it needs no new message or format |

- A ledger could end the lost epochs as a gap before the lease came. So after a cold start the journal waits for it.
- The first version took a replica that had been in the phase `following` for one that had failed over. A new leader is briefly in that phase too, and the test's gap got through. It now goes by who is elected.
- A node with a source would have sealed its lost epochs as empty, which gave a false `broken` in the test. It ends everything up to the present as a gap.
- Every test lost a journal that was in its first term. After any failover the log denied the emptied journal its lease, so that never heard of the loss, answered from epoch 0, and gave no verdict.
  A denial now carries the lease's term. To step down until Raft's term passed it would take an election for each lost term, and a rank from the clock would let one fast clock lock the others out.

## What the journal remembers

Three things were first kept in one process's memory, and each was wrong. `LostJournalTest` has a test for each, which failed before.

| what | what went wrong | now |
| --- | --- | --- |
| the acceptance | a restart forgot it, and one that was given before any loss covered the next | a command in the journal, with the last lost epoch. The next loss takes it away, so it needs no withdrawal. In the control log it would have covered a second loss of the same epochs |
| the rank above the lost leaders | each leader chose one above the lease that it had seen, so a deposed one and its successor could tie, and take the lease from each other | the leader commits an offset before it uses it, and a rank is the term plus that. Later failovers need no denial either |
| that the log had vouched for the journal | it served unchecked after 5 s, after any failover, and whenever its monitor started again | a flag for the life of the process, which followers take from their leader |

Refusing everything until the log speaks was the simple rule, but then a cold start during an outage of the log would stop running ledgers. A batch that follows on can only make a loss smaller, so those are taken.
A position, a 409 or a gap would let a ledger go on past the loss, so those wait. An empty journal of a new cluster looks the same, and waits too.

## An instance whose checkpoint was lost

An instance that is older than the other nodes' journals lives only in its own journal's checkpoint. When its ledger sent its trigger again, the old core stopped the whole monitor, and blamed a restore.
That was right while the log could be put back alone, since `undecided` could then take back a verdict. Such a log now halts, so the instance was made `undecided` at once.
That was wrong where a later event proved it. An instance with a trigger now takes the dropped epochs for a gap, and like any that reads a gap it stays open until it is decided or has its deadline.
In `LostJournalTest.anOldInstanceWhoseCheckpointIsLostHoldsUpNoOtherRule`, an order with a later reply is now `met`, and one with none is `undecided` at its deadline. In one run we also saw that journals are trimmed meanwhile.

## Results

Nine nodes in three sites, as 18 processes on one machine, with trimmed journals. One site was deleted and replaced, and the loss accepted. Of 111,986 verdicts read before, none changed, and every new instance got its verdict.
That held in one run with ledgers that sent everything again, and in one with ledgers that declared a gap.

## Still open

A cluster of the first release has its partitions in one site until `./obligo move --spread-log` has [spread](../moving-replicas.md) them. With four or more partitions in one site, that can need a machine in a fourth or fifth site.
Seats that can move between processes would end that. They were not built.

**No move of whole processes can do it.** If four partitions share four processes, any two of those hold a partition together. Three sites put two of them in one.

**An attempt, which failed.** [The patch](w52-spread-as-far-as-it-goes.patch) refuses no more, and looks for the placement with the fewest groups that have two seats in a site. The marked test then passes, since it asks only for no refusal. But a test of the result fails:

| sites before and after | partitions, and processes, of a site | groups that a lost site can still take |
| --- | --- | --- |
| 1, then 3 | 4 | 2 of 5 |
| 1, then 3 | 8 | 2 of 9 |
| 4, then 4 | 5 | at least 4 of 21, and one keeps all its seats in one site. The search took 71 s |

So the command would succeed and leave the loss possible, where the refusal names what ends it. It was not taken.
