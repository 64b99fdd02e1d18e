package obligo.storage.raft;

import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIndex;
import org.apache.ratis.util.AwaitToRun;

/** Works round two defects in the cache of Ratis 3.3.0's log, which no public call can reach. */
final class RatisCache {
  private RatisCache() {}

  /**
   * After a start, Ratis evicts nothing beyond the snapshot until it next closes a file, so a
   * follower that replays its log would hold all of it. The last entry is left out, because its
   * file may be about to be renamed.
   */
  static void allowEviction(RaftLog log) {
    var safe =
        (RaftLogIndex)
            RatisFields.get(RatisFields.get(log, "fileLogWorker"), "safeCacheEvictIndex");
    var _ = safe.updateToMax(log.getFlushIndex() - 1, _ -> {});
  }

  /**
   * Ratis waits for this thread while it holds the log's write lock, which the thread may be
   * waiting for. Stopping it first, with no lock held, is the only way round that we have found.
   */
  static void stopEviction(RaftLog log) {
    ((AwaitToRun) RatisFields.get(log, "cacheEviction")).close();
  }
}
