package obligo.monitor;

import java.util.function.BooleanSupplier;
import obligo.monitor.protocol.Crowding;

/**
 * Estimates what an owner's open instances may take before their obligations fill a peer. Those
 * that last do not free that room in time, so they must take turns within it.
 */
final class RoomAtPeers {
  private static final int GROW_EVERY_MS = 2_000;

  /** A peer has said by then whether the last step was enough. */
  private static final int SHRINK_EVERY_MS = 1_000;

  private static final int STEP_PART = 8;

  /** A peer that has had room for so long was filled by something else, which is over. */
  private static final int RECOVERED_MS = 10_000;

  private static final long LEAST_BYTES = 16 << 10;
  private static final long UNLIMITED = Long.MAX_VALUE / 2;

  private long bytes = UNLIMITED;
  private long crowdedAtMs;
  private long growAtMs = Long.MIN_VALUE;
  private long shrinkAtMs = Long.MIN_VALUE;

  long bytes() {
    return bytes;
  }

  /**
   * It falls below what is held while a peer is short of room, and grows while none is.
   *
   * @param turnsHelp whether much of what peers hold is for instances that can take turns
   */
  void follow(Crowding worst, BooleanSupplier turnsHelp, long heldBytes, long nowMs) {
    if (worst.isAtLeast(Crowding.TIGHT)) {
      crowdedAtMs = nowMs;
      growAtMs = nowMs + GROW_EVERY_MS;
      if (nowMs >= shrinkAtMs && turnsHelp.getAsBoolean()) {
        shrinkAtMs = nowMs + SHRINK_EVERY_MS;
        bytes = Math.clamp(heldBytes - heldBytes / STEP_PART, LEAST_BYTES, bytes);
      }
    } else if (nowMs >= growAtMs) {
      growAtMs = nowMs + GROW_EVERY_MS;
      long step = nowMs - crowdedAtMs < RECOVERED_MS ? bytes / STEP_PART : bytes;
      bytes = Math.min(UNLIMITED, bytes + step);
    }
  }
}
