package obligo.monitor.protocol;

/**
 * How many bits a monitor's fingerprints have beyond what it takes to number the keys that they
 * might meet. Too few cost a round trip now and then, and too many cost bytes always. How often a
 * false key comes before the true one depends on the workload, so this follows the false matches
 * seen.
 */
final class SpareBits {
  private static final int MESSAGES_A_FALSE_MATCH = 160;
  private static final int LEAST = 1;
  private static final int FIRST = 6;
  private static final int MOST = 12;

  /** In steps of one check that passed. */
  private int level = FIRST * MESSAGES_A_FALSE_MATCH + MESSAGES_A_FALSE_MATCH / 2;

  int get() {
    return level / MESSAGES_A_FALSE_MATCH;
  }

  /** Notes the check of one message. */
  void checked(boolean passed) {
    level =
        Math.clamp(
            level + (passed ? -1L : MESSAGES_A_FALSE_MATCH),
            LEAST * MESSAGES_A_FALSE_MATCH,
            MOST * MESSAGES_A_FALSE_MATCH);
  }
}
