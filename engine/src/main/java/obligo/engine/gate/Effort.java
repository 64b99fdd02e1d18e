package obligo.engine.gate;

/** How much longer a monitor has lately had work left than not. Short breaks do not reset it. */
public final class Effort {
  private static final int FLAT_OUT_MS = 1_000;
  private static final int MOST_SURPLUS_MS = 2_000;

  private long surplusMs;
  private long sinceMs;
  private boolean hasWork;

  /** Notes whether the step that began at this time has left work for the next. */
  public void note(boolean hasWorkLeft, long nowMs) {
    long passedMs = nowMs - sinceMs;
    surplusMs = Math.clamp(surplusMs + (hasWork ? passedMs : -passedMs), 0, MOST_SURPLUS_MS);
    sinceMs = nowMs;
    hasWork = hasWorkLeft;
  }

  /** Forgets the work so far, since that is no longer why the monitor is behind. */
  public void reset() {
    surplusMs = 0;
    hasWork = false;
  }

  public boolean isFlatOut() {
    return surplusMs >= FLAT_OUT_MS;
  }
}
