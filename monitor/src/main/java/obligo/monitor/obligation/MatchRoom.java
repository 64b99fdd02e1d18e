package obligo.monitor.obligation;

import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The heap that the matches of many obligations may take between them. The first few of each are
 * not counted, since they are part of what any obligation takes.
 */
public final class MatchRoom {
  public static final int FEW = 16;

  /** A room may hold so many times its size for a moment, while its matches are on their way. */
  private static final int OVERFLOW_FACTOR = 8;

  private final long mostBytes;
  private long bytes;

  /** The obligations whose unsent matches are counted here, the oldest first. */
  private final Set<IncomingObligation> senders = new LinkedHashSet<>();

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

  /** Ends obligations whose askers have stopped reading, for as long as it is full. */
  public void giveBackWhatPilesUp() {
    while (isFull()) {
      Optional<IncomingObligation> oldest =
          senders.stream().filter(IncomingObligation::isPilingUp).findFirst();
      if (oldest.isEmpty()) {
        return;
      }
      oldest.get().giveBack();
    }
  }

  /** Counts what an obligation's unsent matches now weigh, in place of what they did. */
  void recount(IncomingObligation sender, long before, long now) {
    bytes += now - before;
    if (now == 0) {
      senders.remove(sender);
    } else {
      senders.add(sender);
    }
  }

  public boolean isFull() {
    return isFullWithout(0);
  }

  /** Whether so much would fill it alone. */
  public boolean isFilledBy(long some) {
    return some > mostBytes;
  }

  /** Whether so much is more than it may hold even for a moment. */
  boolean isOverflowedBy(long some) {
    return some / OVERFLOW_FACTOR > mostBytes;
  }

  /** Whether it would hold more than that even if so much of it were given up. */
  boolean overflowsWithout(long some) {
    return isOverflowedBy(bytes - some);
  }

  /** Whether it would be full even if so much of it were given up. */
  public boolean isFullWithout(long some) {
    return bytes - some > mostBytes;
  }
}
