# W57: a copy of a running cluster restored to a silent log

## The problem

`tar` may read a partition's `archive/` before its `snapshot`. The snapshot then names a chunk of which the copy has only a part, at all three replicas, since they take snapshots together.
The restored log gave 0 of 250,000 verdicts, while `/healthz` and `status` said that all was well. A chunk that could not be mended was only a warning.

## Options

| option | why or why not |
| --- | --- |
| check every chunk's checksum at a start | a start would read the whole archive. A torn copy leaves files short or missing, so their lengths are enough |
| treat a replica with a bad chunk as empty | three of them would make an empty log |
| halt once both others have answered that they lack the chunk | needs a new message, and the group would serve until then |
| a replica that lacks a file neither leads nor serves | chosen. The group then halts by itself if all lack one, and goes on as soon as one has it |

Such a replica still follows and votes, so one damaged disk does not stop a group. A request for a chunk makes the replica that is asked check its own, so damage that a reader finds at the leader halts all three.

## Going on without the file

| option | why or why not |
| --- | --- |
| move the start of the archive past the file, as retention does | one line, but one bad chunk would take all older verdicts with it |
| a command in the log that records the hole | the group has no leader to commit it |
| a list of holes in each snapshot | fetching, backups and retention would each have to learn of it |
| a note under the file's own name, which counts as the file | chosen. Those three carry it as they are. A reader gets a block that leaves all out, as a filter's does, so later cursors stay good |

A fetch that failed looked the same whether the other seats lacked the file or were down, and the operator's word would then have thrown away a file that a stopped replica had. So a seat now answers with no bytes if it has no such file,
and only an answer from both counts. The word lapses after 20 s, so that it does not cover later damage.

## A list that no replica has

Giving up a list took all the sound chunks beneath it. A list says nothing that its files do not, so a replica now makes it again from them, and the checksum above it proves the result (`LostList`). That needs no operator, and no agreement.
It reads all those chunks once, up to 4 GiB. `TooManyFaultsTest.aListThatNoReplicaHasIsMadeAgainFromTheFilesBeneathIt` failed before.

This fails if one of those files is damaged too, or retention has dropped it. What is then given up stays on the disk, but is not served. Only the lost checksum tied it to this history:
a block's own checksum fits just as well in a copy of a history that a restore has undone. `ArchiveTest.theSoundChunksBeneathItCanStillBeRead` is marked for that.

## The sound blocks of a damaged chunk (K32)

One flipped bit at each replica cost all of a chunk's 16 MiB. Each block has a checksum of its own, but that does not say of which history it is.

**Fix.** A chunk is written from start to end in one history. So a replica now serves the sound blocks of its own damaged copy, if the headers still lead to the chunk's length, count and last history, which the catalog has. Each damaged block is a hole. No format changes, and the replicas need agree on nothing.

| option, weighed by reading | why not |
| --- | --- |
| Put the leader's id in each block, so that the chain of histories can be checked | The chain proves only what follows the damage. What precedes it may be of an undone branch with the same start. So a copy that is cut short gains nothing |
| Put the three copies together, and check the chunk's checksum | It would lose nothing if they are damaged in different places, and is left to try. A replica must first learn to send a file that it knows to be damaged |

**Test.** `ArchiveTest.theSoundBlocksOfAChunkThatWasGivenUpAreReadIfTheyAreOfThisHistory`.

**Cost.** Replicas can differ in what they serve of such a chunk, and a backup or a fetch carries only the note. A cursor within it is refused by a replica that has no such copy, as any was before. It assumes that nobody has overwritten only part of the file with another history's.

**What is left.** A copy that is cut short, or damaged in a block's length or count, is still given up whole. So are the chunks beneath a list that cannot be made again.

## Still open

[A backup](../backups.md) is not torn. A copy that is torn so that a group is merely behind is found by
[the control log](../mechanisms/control-log.md#finding-a-log-that-has-gone-back), or for a journal [by the verdict log](w52-a-lost-site.md).
