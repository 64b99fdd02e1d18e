package obligo.monitor.post;

/** Whether enough passes between two participants to be worth packets of their own. */
final class Flow {
  /**
   * A datagram costs about 48 bytes, and one goes each way five times a second, if only to
   * acknowledge the other. A relay costs the payload again. The two limits differ so that routes do
   * not flap.
   */
  private static final double HEAVY_BYTES_A_SECOND = 600;

  private static final double THIN_BYTES_A_SECOND = 450;
  private static final double MEMORY_SECONDS = 4;
  private static final int STEP_MS = 100;

  /** A link with a far hub saves less: our own may well deliver the parcel itself. */
  private static final double HUB_FACTOR = 4;

  private final double factor;
  private double recentBytes;
  private long asOfMs;
  private boolean heavy;

  Flow(boolean withHub) {
    factor = withHub ? HUB_FACTOR : 1;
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
    heavy =
        recentBytes / MEMORY_SECONDS
            > factor * (heavy ? THIN_BYTES_A_SECOND : HEAVY_BYTES_A_SECOND);
  }
}
