package obligo.storage.raft;

import java.time.Duration;
import obligo.storage.disk.Pieces;

/**
 * How many appends may be on their way to one follower. With one, an entry waits for the reply to
 * the append before it, so a commit across sites takes up to two round trips. But a follower syncs
 * once for each append, so where it is near or slow, one large append beats several small ones.
 *
 * <p>So the window holds one, and as many more as the follower can save while they travel. Where
 * much is on its way, and the follower keeps up, only the bytes are limited. See
 * journal/pipelining-appends.md.
 */
final class AppendWindow {
  /** A follower's queue must have room for these, and for other calls. */
  static final int MOST_APPENDS = 8;

  /** The transport must have room for this from each group that two processes share. */
  static final long MOST_BYTES = 3 << 20;

  static final long LEAST_BYTES = 1 << 20;

  /** Between those two, as many bytes may be on their way as the follower saves in this time. */
  private static final long LONGEST_QUEUE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Even a quick follower gets no more than one append in so long, on average. */
  private static final long LEAST_SAVE_NANOS = Duration.ofMillis(5).toNanos();

  private static final long FIRST_PROBE_GAP_NANOS = Duration.ofMillis(250).toNanos();
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** The shortest round trip of a call that waits for no disk. Load only lengthens the others. */
  private long distanceNanos = UNKNOWN;

  private long appendNanos = UNKNOWN;
  private long mostBytes = LEAST_BYTES;
  private long probeAtNanos;
  private long probeGapNanos = FIRST_PROBE_GAP_NANOS;

  AppendWindow(long nowNanos) {
    probeAtNanos = nowNanos;
  }

  /** How many bytes may follow so many appends of so many bytes. The last entry may pass that. */
  synchronized long roomAfter(int appends, long bytes) {
    boolean isBulk = bytes >= Pieces.PIECE_BYTES && appendNanos < LONGEST_QUEUE_NANOS;
    return appends < (isBulk ? MOST_APPENDS : size()) ? Math.max(0, mostBytes - bytes) : 0;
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

  /**
   * The follower has saved an append that had entries.
   *
   * @param bytes those of the append, and of the others that were on their way when it was sent
   */
  synchronized void noteSaved(long roundTripNanos, long bytes) {
    appendNanos = roundTripNanos;
    mostBytes =
        Math.clamp(
            bytes * LONGEST_QUEUE_NANOS / Math.max(1, roundTripNanos), LEAST_BYTES, MOST_BYTES);
  }

  /** Until the follower saves entries again, it is not known where they must begin. */
  synchronized void noteTrouble() {
    appendNanos = UNKNOWN;
    mostBytes = LEAST_BYTES;
  }
}
