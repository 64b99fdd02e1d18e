package obligo.engine.hub;

/**
 * Keeps half of a router's time for its backlog, however long its rounds take. A router has no
 * clock within a step, so it learns how long one took from the beginning of the next.
 */
final class BacklogShare {
  /** A longer step was rather a pause of the process. */
  private static final long MOST_OWED_MS = 1_000;

  private long stepMs;
  private long owedMs;

  /** What a millisecond of the last step adds to what is owed. */
  private int sign;

  void beginStep(long nowMs) {
    owedMs = sign == 0 ? 0 : Math.clamp(owedMs + sign * (nowMs - stepMs), 0, MOST_OWED_MS);
    stepMs = nowMs;
    sign = 0;
  }

  /** Whether this step is the backlog's, even if a round has work. */
  boolean isOwed() {
    return owedMs > 0;
  }

  /** For a step after which the next follows at once. */
  void endStep(boolean wasTheBacklogs, boolean isAnyLeft) {
    sign = !isAnyLeft ? 0 : wasTheBacklogs ? -1 : 1;
  }
}
