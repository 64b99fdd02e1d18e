package obligo.engine;

import java.util.Arrays;

/**
 * How long a node's journal has lately taken to save a batch. The promised delay counts from an
 * epoch's end, so slow saves leave less time to wait for company. Any thread may call it.
 */
final class SaveTimes {
  /** A busy processor delays some saves, and more packets would make that worse. So all must be. */
  private static final int SAVES = 8;

  /** A save in another site takes less, and leaves time for the usual waits. */
  private static final int SLOW_MS = 70;

  /** After this, verdicts would be late with no wait at all. */
  private static final int HOPELESS_MS = 300;

  private final long[] lastMs = new long[SAVES];
  private int next;
  private volatile boolean callForHaste;

  synchronized void note(long tookMs) {
    lastMs[next] = tookMs;
    next = (next + 1) % SAVES;
    long leastMs = Arrays.stream(lastMs).min().orElseThrow();
    callForHaste = leastMs >= SLOW_MS && leastMs < HOPELESS_MS;
  }

  /** Whether they have used up the epoch for which frames usually wait. */
  boolean callForHaste() {
    return callForHaste;
  }
}
