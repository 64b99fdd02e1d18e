package obligo.monitor.owner;

/**
 * Tells a hub that is gone from one that is overloaded. Going round a hub asks everything again of
 * another, which overloads that one too. So each silence that ends makes it wait longer next time.
 */
final class FailureDetector {
  /** Longer than another replica takes to lead a lost hub, which makes going round it a waste. */
  private static final int LEAST_PATIENCE_MS = 4_000;

  private static final int MOST_PATIENCE_MS = 20_000;

  /** A silence is counted from the first probe, when a reply is already this late. */
  private static final int OVERDUE_MS = 1_000;

  private static final int MARGIN = 4;

  /** Patience shrinks by one millisecond in so many. */
  private static final int DECAY = 5;

  private final long[] silences;
  private long patienceMs;
  private long raisedAtMs;

  FailureDetector(int hubs) {
    silences = new long[hubs];
  }

  /** Notes for how long a hub has ignored probes, and returns whether it counts as gone. */
  boolean isGone(int hub, long silenceMs, long nowMs) {
    if (silenceMs < silences[hub]) {
      long wanted = Math.min(MOST_PATIENCE_MS, MARGIN * (silences[hub] + OVERDUE_MS));
      patienceMs = Math.max(patienceAt(nowMs), wanted);
      raisedAtMs = nowMs;
    }
    silences[hub] = silenceMs;
    return silenceMs > patienceAt(nowMs);
  }

  private long patienceAt(long nowMs) {
    long left = patienceMs == 0 ? 0 : patienceMs - (nowMs - raisedAtMs) / DECAY;
    return Math.max(LEAST_PATIENCE_MS, left);
  }
}
