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

## Still open

[A backup](backups.md) is not torn. Nothing but a restore goes past a chunk that is lost everywhere. A copy that is torn so that a group is merely behind is found by
[the control log](../docs/control-log.md#finding-a-log-that-has-gone-back), or for a journal [by the verdict log](w52-a-lost-site.md).
