package obligo.monitor;

import obligo.monitor.protocol.Crowding;

/**
 * Estimates what an owner's open instances may take before their obligations fill a peer. Those
 * with no deadline never free that room, so they must take turns within it.
 */
final class RoomAtPeers {
  private static final int REVISE_EVERY_MS = 2_000;
  private static final int STEP_PART = 8;

  /** A peer that has had room for so long was filled by something else, which is over. */
  private static final int RECOVERED_MS = 10_000;

  private static final long LEAST_BYTES = 16 << 10;
  private static final long UNLIMITED = Long.MAX_VALUE / 2;

  private long bytes = UNLIMITED;
  private Crowding heard = Crowding.NONE;
  private long heardSinceMs;
  private long reviseAtMs = Long.MIN_VALUE;

  long bytes() {
    return bytes;
  }

  /** It falls below what is held while a peer stays full, and grows while none is short of room. */
  void follow(Crowding worst, long heldBytes, long nowMs) {
    if (worst != heard) {
      heard = worst;
      heardSinceMs = nowMs;
      reviseAtMs = nowMs + REVISE_EVERY_MS;
    }
    if (nowMs < reviseAtMs) {
      return;
    }
    reviseAtMs = nowMs + REVISE_EVERY_MS;
    if (heard == Crowding.FULL) {
      bytes = Math.clamp(heldBytes - heldBytes / STEP_PART, LEAST_BYTES, bytes);
    } else if (!heard.isAtLeast(Crowding.TIGHT)) {
      long step = nowMs - heardSinceMs < RECOVERED_MS ? bytes / STEP_PART : bytes;
      bytes = Math.min(UNLIMITED, bytes + step);
    }
  }
}
