package obligo.storage.raft;

import java.time.Duration;

/**
 * How many appends may be on their way to one follower. With one, an entry waits for the reply to
 * the append before it, so a commit across sites takes up to two round trips. But a follower syncs
 * once for each append, so where it is near or slow, one large append beats several small ones.
 *
 * <p>So the window holds one, and as many more as the follower can save while they travel. See
 * journal/pipelining-appends.md.
 */
final class AppendWindow {
  /** A follower's queue must have room for these, and for other calls. */
  static final int MOST_APPENDS = 8;

  /** Even a quick follower gets no more than one append in so long, on average. */
  private static final long LEAST_SAVE_NANOS = Duration.ofMillis(5).toNanos();

  private static final long FIRST_PROBE_GAP_NANOS = Duration.ofMillis(250).toNanos();
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** The shortest round trip of a call that waits for no disk. Load only lengthens the others. */
  private long distanceNanos = UNKNOWN;

  private long appendNanos = UNKNOWN;
  private long probeAtNanos;
  private long probeGapNanos = FIRST_PROBE_GAP_NANOS;

  AppendWindow(long nowNanos) {
    probeAtNanos = nowNanos;
  }

  synchronized int size() {
    if (distanceNanos == UNKNOWN || appendNanos == UNKNOWN) {
      return 1;
    }
    long saveNanos = Math.max(LEAST_SAVE_NANOS, appendNanos - distanceNanos);
    return (int) Math.min(MOST_APPENDS, 1 + distanceNanos / saveNanos);
  }

  /** Whether to measure the distance now. That is ever rarer, since only the shortest counts. */
  synchronized boolean takeProbe(long nowNanos) {
    if (nowNanos - probeAtNanos < 0) {
      return false;
    }
    probeAtNanos = nowNanos + probeGapNanos;
    probeGapNanos *= 2;
    return true;
  }

  synchronized void noteProbe(long roundTripNanos) {
    distanceNanos = Math.min(distanceNanos, roundTripNanos);
  }

  /** The follower has saved an append that had entries. */
  synchronized void noteSaved(long roundTripNanos) {
    appendNanos = roundTripNanos;
  }

  /** Until the follower saves entries again, it is not known where they must begin. */
  synchronized void noteTrouble() {
    appendNanos = UNKNOWN;
  }
}
