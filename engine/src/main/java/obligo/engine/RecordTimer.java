package obligo.engine;

import obligo.engine.session.Turns;

/**
 * When a node writes its next record for the verdict log. Each costs a packet, and a pass over the
 * open instances at both ends. So verdicts wait for each other, but only while the oldest epoch
 * that may have proved one is young, and only until the record is <b>full</b>: until the owner has
 * heard of as many matches as are worth a packet.
 */
final class RecordTimer {
  static final long NEVER = Long.MAX_VALUE;

  /** By this age, an epoch has had its turn and the hubs' rounds. */
  private static final int AGE_MS = 250;

  private static final int LEAST_WAIT_MS = 10;
  private static final int EPOCH_MS = 100;

  /** A full record follows the last no sooner, since a busy node's are full at once. */
  private static final int BETWEEN_FULL_MS = 30;

  /** A log that has left a record unacknowledged for so long is behind, and gets no early ones. */
  private static final int SLOW_LOG_MS = 600;

  private long matchesHeard;
  private long matchesWritten;
  private long writtenMs = Long.MIN_VALUE;
  private long next;
  private long savedAtMs;
  private long dueMs = NEVER;
  private int ageMs = AGE_MS;

  /** See {@link SaveTimes}. An epoch then has its turn at once. */
  void setHasty(boolean isHasty) {
    ageMs = isHasty ? AGE_MS - EPOCH_MS : AGE_MS;
  }

  /** Notes the first epoch that the journal lacks, and returns the first that is new, if any. */
  long follow(long nextEpoch, long nowMs) {
    if (nextEpoch <= next) {
      return NEVER;
    }
    long first = next;
    next = nextEpoch;
    savedAtMs = nowMs;
    return first;
  }

  /**
   * Notes that something waits to be written.
   *
   * @param oldest the first epoch of which this step has had news. The age of one that this node
   *     has not reached is unknown, so that does not wait
   */
  void noteNews(long oldest, long nowMs) {
    if (oldest != NEVER || dueMs == NEVER) {
      boolean isYoung = oldest < next && oldest >= next - 1 - ageMs / EPOCH_MS;
      long oldAtMs = isYoung ? savedAtMs - (next - 1 - oldest) * EPOCH_MS + ageMs : nowMs;
      dueMs = Math.min(dueMs, Math.max(oldAtMs, nowMs + LEAST_WAIT_MS));
    }
  }

  /**
   * Follows {@link #noteNews}.
   *
   * @param heard a running count
   * @param unloggedMs how long the oldest record that is not acknowledged has waited
   */
  void noteMatches(long heard, long unloggedMs, long nowMs) {
    matchesHeard = heard;
    if (heard - matchesWritten >= Turns.FULL_ROWS && unloggedMs < SLOW_LOG_MS) {
      dueMs = Math.min(dueMs, Math.max(nowMs, writtenMs + BETWEEN_FULL_MS));
    }
  }

  /** Whether a packet that leaves anyway should take a record along. */
  boolean mayRide(long nowMs) {
    return dueMs == NEVER || dueMs <= nowMs + 2 * LEAST_WAIT_MS;
  }

  long dueMs() {
    return dueMs;
  }

  void noteWritten(long nowMs) {
    writtenMs = dueMs == NEVER ? writtenMs : nowMs;
    matchesWritten = matchesHeard;
    dueMs = NEVER;
  }

  void noteNoNews() {
    dueMs = NEVER;
  }
}
