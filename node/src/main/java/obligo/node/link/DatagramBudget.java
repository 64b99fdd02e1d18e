package obligo.node.link;

/**
 * What one datagram session may send as datagrams, and when it may try them again. They have no
 * congestion control of their own, so bulk and any sign of loss are left to TCP.
 */
final class DatagramBudget {
  /** About what TCP sends before it has heard anything. */
  static final int MAX_FRAME_BYTES = 16_000;

  /** Larger frames gain little, so a datagram session does not leave TCP while it has them. */
  private static final int SMALL_FRAME_BYTES = 4000;

  private static final int PERIOD_MS = 250;
  private static final int BYTES_A_PERIOD = 32_000;
  private static final int LEAST_CHARGE_BYTES = 500;

  private static final int MIN_REST_MS = 1000;
  private static final int MAX_DOUBLINGS = 6;

  /** What falling back sends twice is so kept to 250 bytes a second, less than datagrams save. */
  private static final int REST_MS_A_BYTE = 4;

  /** A path that has carried this many since its last loss is taken to work. */
  private static final int PROVEN_FRAMES = 16;

  private long periodEndMs = Long.MIN_VALUE;
  private long spentBytes;
  private long restUntilMs = Long.MIN_VALUE;
  private long framesSinceLoss;
  private int doublings;

  /** Counts a frame, whichever way it goes, and says whether it may go by datagram. */
  boolean admit(int bytes, long nowMs) {
    if (nowMs >= periodEndMs) {
      periodEndMs = nowMs + PERIOD_MS;
      spentBytes = 0;
    }
    spentBytes += Math.max(bytes, LEAST_CHARGE_BYTES);
    if (bytes > SMALL_FRAME_BYTES || spentBytes > BYTES_A_PERIOD) {
      rest(MIN_REST_MS, nowMs);
    }
    return bytes <= MAX_FRAME_BYTES && spentBytes <= BYTES_A_PERIOD;
  }

  void sentFrame() {
    framesSinceLoss++;
  }

  /** The datagram session has fallen back on TCP, and has sent this much again. */
  void fellBack(boolean lost, long repeatedBytes, long nowMs) {
    if (framesSinceLoss >= PROVEN_FRAMES) {
      doublings = 0;
    }
    rest(((long) MIN_REST_MS << doublings) + REST_MS_A_BYTE * repeatedBytes, nowMs);
    if (lost) {
      doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
      framesSinceLoss = 0;
    }
  }

  boolean isRested(long nowMs) {
    return nowMs >= restUntilMs;
  }

  private void rest(long durationMs, long nowMs) {
    restUntilMs = Math.max(restUntilMs, nowMs + durationMs);
  }
}
