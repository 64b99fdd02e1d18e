# H301: a replica of the log needed room for two archives, or it never caught up

**Fixed.** A model found it at 67d68aa7, with each process of the log on a small disk.

**How it showed.** With a retention of half the disk, a replica that had been away filled its disk and stayed behind for good. So did one with a flipped bit in its snapshot, on a disk that was 55% full. A disk that had filled was not freed by the runbook's lower retention. Each time, the loss of one more process stopped all verdicts.

**Cause.** The fetch downloaded everything before it deleted anything. A damaged snapshot moved the sound archive to `damaged/`, where it stayed. A retention was applied only with a snapshot, which takes entries, and a full follower is sent none.

**Fix.** See [the design](../catching-up-in-place.md). A replica first drops what the leader has, takes sound files back from `damaged/`, and keeps what it has fetched. One that is short of room applies its retention by itself.

**The same elsewhere.**

- A state store needed twice its room, was not fetched at all on a disk that was short, and began again after any failure.
- A replica with a smaller disk, and so a smaller retention, fetched all that its leader kept.
- A snapshot of several parts was lost whenever the next was saved before it had come.
- With three full disks no entry could commit, so no retention was ever applied.

**Cost.** The format `replication` is now version 9, and a sender deflates the chunks that are fetched. A replica's folder may have `lent/`, and for a moment an empty file `dropped-*`. A sender keeps files for a fetcher that has died for five minutes, where a state store's were kept for one. A replica with a longer retention than its leader's loses the difference when its fetch begins, and not when it ends.

**Tests.** `CatchingUpTest`. `ArchiveTest.verdictsAreDroppedWithNoRoomAndACrashBeforeTheSnapshotSaysSoIsNoLoss`. In `ReplicatedStateStoreTest`, `onADiskThatIsShortAStoreThatIsTooOldGoesBeforeAnotherComes` and `aFetchGoesOnFromWhereALinkOrARestartBrokeItOff`.
