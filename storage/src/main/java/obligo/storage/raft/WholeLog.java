package obligo.storage.raft;

import java.io.IOException;
import java.util.function.Supplier;
import obligo.storage.disk.ReplicaFolder;
import obligo.storage.disk.SealedLog;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;

/**
 * All the entries after the snapshot: first the sealed ones, then those that Ratis has. An entry is
 * sealed before Ratis purges it, so a reader who asks in the other order misses none.
 */
final class WholeLog {
  private final ReplicaFolder disk;
  private final SealedLog sealed;
  private final Supplier<RaftLog> ratis;
  private final int mostInRatis;
  private volatile boolean hasRatisStarted;

  WholeLog(ReplicaFolder disk, Supplier<RaftLog> ratis, int mostInRatis) throws IOException {
    this.disk = disk;
    this.sealed = disk.openSealedLog();
    this.ratis = ratis;
    this.mostInRatis = mostInRatis;
  }

  void noteRatisStarted() {
    hasRatisStarted = true;
  }

  TermIndex snapshotEntry() {
    return disk.snapshot().last();
  }

  /** The last entry that Ratis need not have. It takes this for its snapshot. */
  TermIndex beforeRatis() {
    TermIndex lastSealed = sealed.last();
    TermIndex snapshot = snapshotEntry();
    return lastSealed.getIndex() > snapshot.getIndex() ? lastSealed : snapshot;
  }

  /** Null if the entry has been purged, or is yet to come. */
  @Nullable LogEntryProto get(long index) throws RaftLogIOException {
    if (!hasRatisStarted && index <= sealed.last().getIndex()) {
      // These are applied before Ratis has a log, and a state store reads them back at once.
      return getSealed(index);
    }
    LogEntryProto entry = null;
    try {
      entry = ratis.get().get(index);
    } catch (RaftLogIOException | RuntimeException e) {
      // Ratis fails if it deletes a file while it reads it. After it has closed, nothing is read.
      if (index > sealed.last().getIndex() || !ratis.get().isOpened()) {
        throw e;
      }
    }
    return entry != null ? entry : getSealed(index);
  }

  @Nullable LogEntryProto getSealed(long index) throws RaftLogIOException {
    try {
      return sealed.get(index);
    } catch (IOException e) {
      throw new RaftLogIOException(e);
    }
  }

  /** What a follower must have in order to take that entry. Null if it needs the snapshot. */
  @Nullable TermIndex before(long index) throws RaftLogIOException {
    if (index == 0 && ratis.get().getStartIndex() == 0) {
      return TermIndex.INITIAL_VALUE;
    }
    TermIndex previous = ratis.get().getTermIndex(index - 1);
    if (previous != null) {
      return previous;
    }
    LogEntryProto entry = getSealed(index - 1);
    if (entry != null) {
      return TermIndex.valueOf(entry);
    }
    TermIndex snapshot = snapshotEntry();
    return snapshot.getIndex() == index - 1 ? snapshot : null;
  }

  /** Drops entries that a saved snapshot has replaced. */
  void purgeThrough(long index) throws IOException {
    sealed.dropThrough(index);
    purgeFromRatis(index);
  }

  /** If Ratis has too many entries that are applied, takes its oldest files from it. */
  void sealIfLong(long applied) throws IOException {
    // It may still have some that the snapshot has replaced, for a follower that is catching up.
    long unpurged = Math.min(snapshotEntry().getIndex(), ratis.get().getStartIndex() - 1);
    long after = Math.max(sealed.last().getIndex(), unpurged);
    if (applied - after > mostInRatis) {
      // An eighth at a time, so that the directory is not listed in every round.
      sealed.seal(after, applied - mostInRatis / 8 * 7L, ratis.get()::getTermIndex);
      purgeFromRatis(sealed.last().getIndex());
    }
  }

  private void purgeFromRatis(long through) {
    if (through >= Math.max(0, ratis.get().getStartIndex())) {
      var _ = ratis.get().purge(through);
    }
  }
}
