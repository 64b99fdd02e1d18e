package obligo.engine.hub;

/**
 * Keeps half of a router's time for its backlog, however long its rounds take, and gives it that in
 * short steps. A router has no clock within a step, so it learns how long one took from the
 * beginning of the next.
 */
final class BacklogShare {
  /** A longer step was rather a pause of the process. */
  private static final long MOST_OWED_MS = 1_000;

  /** A step for the backlog may take so much longer than one for a round. */
  private static final long STEP_MS = 20;

  private static final int FIRST_WORK = 1 << 10;

  private enum Step {
    /** No backlog was left, so the router may have slept since. */
    UNTIMED,
    OF_THE_BACKLOG,
    OF_A_ROUND
  }

  private Step last = Step.UNTIMED;
  private long beganMs;
  private long owedMs;
  private long otherStepMs;
  private long work = FIRST_WORK;

  void beginStep(long nowMs, int budget) {
    long tookMs = nowMs - beganMs;
    switch (last) {
      case UNTIMED -> owedMs = 0;
      case OF_A_ROUND -> {
        owedMs = Math.min(MOST_OWED_MS, owedMs + tookMs);
        otherStepMs = tookMs;
      }
      case OF_THE_BACKLOG -> {
        owedMs = Math.max(0, owedMs - tookMs);
        // Every step first reads what has come, and less work would not shorten that.
        work = tookMs > STEP_MS + otherStepMs ? work / 2 : 2 * work;
      }
    }
    work = Math.clamp(work, 1, budget);
    beganMs = nowMs;
    last = Step.UNTIMED;
  }

  /** Whether this step is the backlog's, even if a round has work. */
  boolean isOwed() {
    return owedMs > 0;
  }

  /** How many units of work a step may spend on the backlog. */
  long work() {
    return work;
  }

  /** For a step that leaves a backlog, so that the next follows at once. */
  void endStep(boolean wasTheBacklogs) {
    last = wasTheBacklogs ? Step.OF_THE_BACKLOG : Step.OF_A_ROUND;
  }
}
