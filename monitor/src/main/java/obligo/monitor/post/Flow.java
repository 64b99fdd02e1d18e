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

  /** A link with a far hub saves less: our own may well deliver the parcel itself. */
  private static final double HUB_FACTOR = 4;

  private final double unitBytes;
  private double recentBytes;
  private long asOfMs;
  private boolean heavy;

  Flow(int overheadBytes, boolean withHub) {
    unitBytes = overheadBytes * (withHub ? HUB_FACTOR : 1);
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
    heavy = recentBytes / MEMORY_SECONDS > unitBytes * (heavy ? THIN : HEAVY);
  }
}
