package obligo.monitor.post;

/** Whether enough goes one way to be worth packets of its own. */
final class Flow {
  /**
   * A packet costs about 136 bytes with its acknowledgement and TLS, and one leaves about four
   * times a second. A relay costs the payload again. The two limits differ so that routes do not
   * flap.
   */
  private static final double HEAVY_BYTES_A_SECOND = 560;

  private static final double THIN_BYTES_A_SECOND = 400;
  private static final double MEMORY_SECONDS = 4;

  private double recentBytes;
  private long asOfMs;
  private boolean heavy;

  boolean isHeavy() {
    return heavy;
  }

  void add(int bytes, long nowMs) {
    recentBytes =
        recentBytes * Math.exp(-Math.max(0, nowMs - asOfMs) / (1000 * MEMORY_SECONDS)) + bytes;
    asOfMs = nowMs;
    heavy = recentBytes / MEMORY_SECONDS > (heavy ? THIN_BYTES_A_SECOND : HEAVY_BYTES_A_SECOND);
  }
}
