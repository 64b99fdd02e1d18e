package obligo.monitor.protocol;

/**
 * How many bits a monitor's fingerprints have beyond what it takes to number the keys that they
 * might meet. Too few cost a round trip now and then, and too many cost bytes always. How often a
 * false key comes before the true one depends on the workload, so this follows the false matches
 * seen.
 */
final class SpareBits {
  private static final int LEAST = 1;
  private static final int MOST = 14;

  private final int messagesAFalseMatch;

  /** In steps of one check that passed. */
  private int level;

  private SpareBits(int messagesAFalseMatch, int first) {
    this.messagesAFalseMatch = messagesAFalseMatch;
    level = first * messagesAFalseMatch + messagesAFalseMatch / 2;
  }

  static SpareBits usual() {
    return new SpareBits(160, 6);
  }

  /** A router's false match holds back a watermark that all its askers must then be sent again. */
  static SpareBits ofRouter() {
    return new SpareBits(1_280, 10);
  }

  int get() {
    return level / messagesAFalseMatch;
  }

  /** Notes the check of one message. */
  void checked(boolean passed) {
    level =
        Math.clamp(
            level + (passed ? -1L : messagesAFalseMatch),
            LEAST * messagesAFalseMatch,
            MOST * messagesAFalseMatch);
  }
}
