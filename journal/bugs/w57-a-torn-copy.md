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

This fails if one of those files is damaged too, or retention has dropped it. What is then given up stays on the disk, as do the whole blocks of a damaged chunk, but is not served. Only the lost checksum tied it to this history:
a block's own checksum fits just as well in a copy of a history that a restore has undone. `ArchiveTest.theSoundChunksBeneathItCanStillBeRead` is marked for that.

## Still open

[A backup](../backups.md) is not torn. A copy that is torn so that a group is merely behind is found by
[the control log](../mechanisms/control-log.md#finding-a-log-that-has-gone-back), or for a journal [by the verdict log](w52-a-lost-site.md).
