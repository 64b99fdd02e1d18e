package obligo.engine;

/**
 * When a node writes its next record for the verdict log. Each costs a packet, and a pass over the
 * open instances at both ends. So verdicts wait for each other, but only while the oldest epoch
 * that may have proved one is young.
 */
final class RecordTimer {
  static final long NEVER = Long.MAX_VALUE;

  /** By this age, an epoch has had its turn and the hubs' rounds. */
  private static final int AGE_MS = 265;

  /** News that has just missed that record waits until this age, by when the next turn has come. */
  private static final int LATER_AGE_MS = 320;

  /** Saves are taken to be slower by so much with each one, until a quick one says otherwise. */
  private static final int DRIFT_MS = 2;

  /** A save that seems later than this follows a pause of the ledger. */
  private static final int LONGEST_SAVE_MS = 400;

  private static final int LEAST_WAIT_MS = 10;
  private static final int EPOCH_MS = 100;

  private final int epochMs;
  private long next;

  /** When the last epoch would have been saved, had that been quick. Nodes agree on this. */
  private long savedAtMs = Long.MIN_VALUE / 2;

  private long dueMs = NEVER;
  private int ageMs = AGE_MS;

  RecordTimer(int epochMs) {
    this.epochMs = epochMs;
  }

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
    long expectedMs = savedAtMs + Math.min(nextEpoch - next, LONGEST_SAVE_MS) * epochMs + DRIFT_MS;
    next = nextEpoch;
    savedAtMs = nowMs - expectedMs > LONGEST_SAVE_MS ? nowMs : Math.min(nowMs, expectedMs);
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
      boolean isYoung = oldest < next && oldest >= next - 1 - LATER_AGE_MS / EPOCH_MS;
      long endedAtMs = savedAtMs - (next - 1 - oldest) * EPOCH_MS;
      long firstMs = endedAtMs + ageMs;
      long oldAtMs = !isYoung ? nowMs : nowMs < firstMs ? firstMs : firstMs + LATER_AGE_MS - AGE_MS;
      dueMs = Math.min(dueMs, Math.max(oldAtMs, nowMs + LEAST_WAIT_MS));
    }
  }

  /** Whether a packet that leaves anyway should take a record along. */
  boolean mayRide(long nowMs) {
    return dueMs == NEVER || dueMs <= nowMs + 2 * LEAST_WAIT_MS;
  }

  long dueMs() {
    return dueMs;
  }

  void noteWritten() {
    dueMs = NEVER;
  }
}
