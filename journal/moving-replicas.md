# Moving replicas

**Problem.** A machine could be replaced only once it was gone, all at once, and within its site. So none could be drained with any check, and a cluster of the first release kept each partition in one site ([W52](bugs/w52-a-lost-site.md)).

| option | why or why not |
| --- | --- |
| give a seat to another process in four steps: create, add, remove, delete | never has fewer than three copies. But the gate's proof assumes three seats, and the seats are in the digest of every folder, in the control log's roster and in the numbers of packets' routes |
| swap the process of a seat, with no fourth | spares the gate, but all processes would have to change their routes at one moment |
| **move the process, with all its seats** | chosen. It is what `replace` does, and a replica with an empty disk is a fault that every test covers. No group changes its members |

Only the last was built. The price is that a group runs on two replicas until the new one has caught up. So `move` takes one seat of a group at a time, and first asks every other seat whether it is sound.
A move that has not finished fails that check, which is all the state that the command needs. Killed at any point, it has either written the deployment file or not.

**The control log's seats** were computed from the processes' sites, so the first move to another site would have changed them. A move now writes them into the deployment file.

**Spreading** is a colouring: processes that share a group need different sites. Each keeps its own site if it can, so a second run chooses as the first did.

## Runs

The first release placed three nodes on nine machines in three sites, as 12 processes on four cores, each machine with a folder of its own. After 100 epochs it was upgraded, and spread while each ledger sent about 400 events a second. The new file reached the machines half a second apart.
Then one site was killed, and `lose-site` accepted that. There was one run on each core.

| core | steps | from the first step until all had moved | slowest acknowledgement | verdicts, before and after the loss |
| --- | --- | --- | --- | --- |
| old | 2 | 21 s | 0.15 s | all 18,894, each right and once |
| new | 2 | 22 s | 0.16 s | all 19,074 |

`MoveTest` also moves a journal's leader under its ledger, and kills two of the log's processes in the middle of a step. Neither the simulator nor the fault check makes moves, and no large log has been moved.

## Joining with a token

Only the operator's folder has the authority's key, so a new machine's keys must come from there.

| option | why or why not |
| --- | --- |
| the machine fetches them from a process | the cluster would have to hold keys that are not its own, or the authority's |
| the machine calls the operator's workstation | that is seldom reachable |
| **`join` listens on its first process's HTTP port, and `invite` calls it** | chosen. That port must be open to the workstation anyway. The token is an AES key, since neither end has a certificate that the other trusts |

`invite` then posts the deployment file to every other machine. It goes to the new machine first, so the old processes run until their successors have started.
Whoever has both the token and a recording of the transfer has that machine's keys.

On three machines with TLS and a folder each, one was drained to a fourth under load, and `invite` was killed after the transfer and run again. Then a second machine was killed. In one run on each core, all of about 15,000 verdicts were right and there once.
The first trial found two faults. Clients already called the port, and `join` took their TLS for a length and waited 15 s for the rest. And the drained machine, which gets no new file, started its processes again for ever.

## A move that was undone

A model's review moved a machine's processes to a mistyped address, moved them back, and then drained a second machine. The check of the other copies went by name, so the old processes passed for their successors, which had the same ports.
Two replicas of each group then began empty. Ledgers waited 14 s, until the keys were copied. All 131,471 verdicts were right, but whatever only those two had held would have been lost.
`invite` made the same mistake with any machine that was running already: it reported success, and stopped processes whose successors had no files.
A process's report now has its generation, and both commands compare it.

## Handing over first

An entry is committed once two seats have it. If one of those was moved, the entry was on one disk, and one bad disk lost it in silence.

| option | why or why not |
| --- | --- |
| the successor answers at no gate until it has an entry | [built earlier](rare-faults-of-storage.md#attempts-that-failed), and halted a group whose disks were all sound |
| the successor answers with its predecessor's last entry | that entry may be on no other disk, and then nobody could ever lead |
| stop the old process, and wait | if a second restarts meanwhile it waits at the gate for the first, and the move can neither go on nor be taken back |
| **the old process stands aside, and keeps running** | chosen. It hands over its leads, and exchanges no entry or vote, but still answers at the gate |

It reports success once one of the others leads, the third is in that term, and both have applied all that the leader had. From then on every commit is on both. Only then does it note that on its disk, so a failure before leaves nothing to undo.

**Cost.** The sets run on two copies from `move` on, and not only from the start of the successor. Any design with three seats has such a window: while the old one helps to commit, an entry can be on it and one other.

## Still open

- The first release seated partitions on a ring of processes where machines were few. A ring whose length is no multiple of three needs four sites, and one of five needs five. That takes four partitions or more in a site, or 175 nodes by default. `move` says so, and `MovesTest` has the case.
- A log process takes its copies of journals along. Where a site's nodes do not form threes, such a journal then waits for another site to acknowledge.
- If two partitions share three processes, one is then led from another site than its nodes'.
- A local journal has no other replica to catch up from, so its folder must be carried over by hand.
- A move to a machine that is in the cluster already needs its key and the deployment file copied by hand.
