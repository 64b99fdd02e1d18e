package obligo.storage.raft;

import java.lang.reflect.Method;
import obligo.storage.Journal;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Counts what Ratis holds in the heap for a journal. The heap's size would count other tests too.
 */
public final class RatisMemory {
  private RatisMemory() {}

  /** The closed files whose entries it holds whole. */
  public static long cachedFiles(Journal journal) {
    Object cache = RatisFields.get(logOf(journal), "cache");
    try {
      Method count = cache.getClass().getDeclaredMethod("getCachedSegmentNum");
      count.setAccessible(true);
      return ((Number) count.invoke(cache)).longValue();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis has changed", e);
    }
  }

  /** The entries for which it holds a record, of about 200 bytes. */
  public static long indexedEntries(Journal journal) {
    RaftLog log = logOf(journal);
    return log.getNextIndex() - log.getStartIndex();
  }

  static Member memberOf(Journal journal) {
    return ((Replica) RatisFields.get(journal, "replica")).supervisor().member().orElseThrow();
  }

  private static RaftLog logOf(Journal journal) {
    return memberOf(journal).log();
  }
}
