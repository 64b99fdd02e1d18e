package obligo.monitor.post;

/** Whether enough passes between two participants to be worth packets of their own. */
final class Flow {
  /**
   * A flow of its own takes a packet each way five times a second, and a relay costs the payload
   * again. These are the payloads, in overheads of a packet a second, at which it changes over.
   * They differ so that routes do not flap.
   */
  private static final double HEAVY = 11;

  private static final double THIN = 8;
  private static final double MEMORY_SECONDS = 4;
  private static final int STEP_MS = 100;

  /** A node's link with a far hub may save no hop: its own hub may deliver the parcel itself. */
  private static final double WARY_FACTOR = 4;

  /** In bytes. Messages are counted too, and each wakes a thread at either end. */
  private static final int PRICE_OF_A_MESSAGE = 60;

  private static final int CALLED_MS = 2_000;

  private final int overheadBytes;
  private final boolean wary;
  private long calledUntilMs = Long.MIN_VALUE;
  private double recentBytes;
  private long asOfMs;
  private boolean heavy;

  Flow(int overheadBytes, boolean wary) {
    this.overheadBytes = overheadBytes + PRICE_OF_A_MESSAGE;
    this.wary = wary;
  }

  /** The other end has sent us a packet, so the link is being paid for anyway. */
  void noteCall(long nowMs) {
    calledUntilMs = nowMs + CALLED_MS;
  }

  boolean isHeavy() {
    return heavy;
  }

  void add(int bytes, long nowMs) {
    if (nowMs - asOfMs >= STEP_MS) {
      recentBytes *= Math.exp((asOfMs - nowMs) / (1000 * MEMORY_SECONDS));
      asOfMs = nowMs;
    }
    recentBytes += bytes;
    double unitBytes = overheadBytes * (wary && nowMs >= calledUntilMs ? WARY_FACTOR : 1);
    heavy = recentBytes / MEMORY_SECONDS > unitBytes * (heavy ? THIN : HEAVY);
  }
}
