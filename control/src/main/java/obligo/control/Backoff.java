package obligo.control;

import java.util.HashMap;
import java.util.Map;

/**
 * Spaces out the repeats of large messages. Whoever waits for one keeps asking at a steady pace, so
 * that it finds a new leader at once. The leader therefore has to remember what it has sent.
 */
public final class Backoff {
  private static final int SMALL_BYTES = 1 << 12;
  private static final long FIRST_WAIT_MS = 1_000;
  private static final long LONGEST_WAIT_MS = 16_000;

  private record Sent(long what, long atMs, long waitMs) {}

  private final Map<Integer, Sent> lastSent = new HashMap<>();

  /**
   * Returns whether a message may be sent now, and if so notes that it was. {@code what} identifies
   * the message.
   */
  public boolean allows(int participant, long what, int bytes, long nowMs) {
    Sent last = lastSent.get(participant);
    long waitMs = FIRST_WAIT_MS;
    if (last != null && last.what == what && bytes > SMALL_BYTES) {
      if (nowMs - last.atMs < last.waitMs) {
        return false;
      }
      waitMs = Math.min(2 * last.waitMs, LONGEST_WAIT_MS);
    }
    lastSent.put(participant, new Sent(what, nowMs, waitMs));
    return true;
  }
}
