# A floor in the machine's memory

**The problem.** A replica that starts cannot tell whether its disk is old, so it waited for both others ([P6](bugs/p6-one-dead-and-one-restart.md)). A pledge helped only once the third had been away for up to 30 s, and only one restart at a time. It also halted a set whose witness died after a pause of ten seconds.

**What was chosen.** Each replica notes its term and last entry in a mapped file under `/dev/shm`, before it gives or asks for a vote, and before its copy of an entry can count towards a commit. No restore of a disk lowers that floor, and a reboot destroys it. After a restart it stands for the absent replica's answer, if the restarted one or the third has a log that reaches it. Otherwise the replica waits as before.

## When a floor is stale

A model's review had proposed the floor under the boot's id alone. That is not enough: the replica may have made promises elsewhere since. Two more checks close that.

- **The mark.** Each start writes a random mark into the data folder's `lock`, and takes up only floors that bear the mark which it found.
- **The witness.** Each start changes the ticket that either other replica holds for it, as pledges already needed. A floor counts only if it knows the present ticket at the replica that answers. Witnesses keep their tickets with their own floors, so both may restart at once.

The mark is fooled only by an old disk. Then the witness's disk is sound, by [the assumption](what-storage-must-assume.md#two-bad-disks), so its mark is right and its ticket is the latest.

| What happened since the floor was written | What shows it |
| --- | --- |
| a reboot | the boot's id. The file must also be on a tmpfs |
| the replica ran on another machine, in another container or as another user, or could not write its floor | the mark, or with an old disk the witness |
| an earlier release ran | the same. Its probe of the disk writes a zero over the mark, and it changes tickets too |
| `replace`, `move` or `restore` | the new folder has no mark |
| a second cluster, or a copy of the folder, ran on this machine | files are named after the folder's path. A copy that joins the same cluster changes the tickets |
| all three disks were put back | the floors are then too high, but a real answer always takes their place |
| another user made the folder, or a link | its owner and mode are checked |

`control/models/floor.pml` checks this in 8,642 states, and fails without any one of eight precautions. **It refuted the first design.** There, one witness's word let a floor take the other's ticket. But the first may hold a pledge about that other, by which the replica can then start elsewhere unseen. A floor now takes a ticket only from a witness that has vouched for it, or behind an open barrier.

## Other options

| Option | Why not |
| --- | --- |
| `/run` | only root can write there, and systemd removes a service's folder at each stop. `/dev/shm` needs no change to `ops/obligo.service` |
| the mark alone | a folder that is copied to another machine, used there, and then used again at home has the right mark and an old disk |
| tickets on the witness's disk | a sync before each answer at a barrier, which a slow or full disk would hold up |
| no more pledges | a reboot beside a dead machine would then always halt the set |
| going by the floor at once | in a restart of all three, the first two would elect without the first seat. A replica waits 3 s for both |

## Cost

- Nine stores to memory and two fences for each append, and one sync at each start. Neither was measured.
- A page of memory for each replica. Those of a data folder that is gone are deleted at the next start of any process of that user.
- Pledges now wait a minute where floors are kept. So a pause of up to a minute no longer halts a set whose third replica dies meanwhile. But **a reboot is safe only 80 s after a death, where it was 30**, and so is a restart with another disk.
- A container whose `/dev/shm` ends with it gains nothing, and its pledges too wait a minute.
- It is assumed, as for a running process, that a machine's memory is not put back.
