package obligo.transport;

/**
 * When to ask a peer what it lacks, on a link that has lately lost a segment. The last segment of a
 * burst leaves no hole, so only a probe finds that it is lost, and the usual one must wait longer
 * than an acknowledgement may. Each such loss pays for a fixed number of earlier probes, so a link
 * that loses nothing gets none.
 */
final class EarlyProbes {
  private static final long NEVER = Long.MAX_VALUE;
  private static final int AFTER_MS = 200;

  /** Enough to reach the next loss, where one packet in ten is lost. */
  private static final int PROBES_A_LOSS = 32;

  /** The reply to a probe has all that is in flight sent again, which must not fill a slow link. */
  private static final int MOST_BYTES_IN_FLIGHT = 16 << 10;

  private long dueMs = NEVER;
  private int left;

  /** Whether a probe has followed the oldest segment that is not acknowledged. */
  private boolean hasProbed;

  long dueMs() {
    return dueMs;
  }

  /** Call this when the oldest segment has been acknowledged, or the stream begins again. */
  void reset() {
    dueMs = NEVER;
    hasProbed = false;
  }

  void schedule(ReliableStream stream, long nowMs) {
    if (dueMs == NEVER && left > 0 && isThinAndWaiting(stream)) {
      dueMs = nowMs + AFTER_MS;
    }
  }

  /** Returns whether to send one now. */
  boolean takeIsDue(ReliableStream stream, long nowMs) {
    if (dueMs > nowMs) {
      return false;
    }
    dueMs = NEVER;
    if (!isThinAndWaiting(stream)) {
      return false;
    }
    left--;
    hasProbed = true;
    schedule(stream, nowMs);
    return true;
  }

  /** Notes a probe at the usual time. */
  void noteProbe(ReliableStream stream) {
    hasProbed = stream.awaitsAcknowledgement();
  }

  /** A peer that still lacks a segment after a probe has lost it. */
  void noteResendRequest() {
    left = hasProbed ? PROBES_A_LOSS : left;
    reset();
  }

  private static boolean isThinAndWaiting(ReliableStream stream) {
    return stream.awaitsAcknowledgement() && stream.bytesInFlight() <= MOST_BYTES_IN_FLIGHT;
  }
}
