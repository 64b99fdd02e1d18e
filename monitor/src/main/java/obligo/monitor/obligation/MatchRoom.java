package obligo.monitor.obligation;

import org.jspecify.annotations.Nullable;

/**
 * The heap that the matches of many obligations may take between them. The first few of each are
 * not counted, since they are part of what any obligation takes.
 */
public final class MatchRoom {
  public static final int FEW = 16;

  private final long mostBytes;
  private long bytes;

  public MatchRoom(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** What these matches count for. */
  public static long weigh(@Nullable Matches matches) {
    return matches == null || matches.size() <= FEW ? 0 : (long) Long.BYTES * matches.rows().length;
  }

  /** The change may be negative. */
  public void add(long change) {
    bytes += change;
  }

  public boolean isFull() {
    return isFullWithout(0);
  }

  /** Whether it would be full even if so much of it were given up. */
  public boolean isFullWithout(long some) {
    return bytes - some > mostBytes;
  }
}
