package obligo.monitor.router;

import obligo.monitor.obligation.Watermarks;

/**
 * How long a router that is overloaded puts off the deadlines of its watermarks. Everything is then
 * overdue, and to tell all that it could, it would list most nodes as exceptions to every asker.
 * That costs the square of the nodes, just when there is no time for it.
 */
final class WatermarkSlack {
  private static final int MOST_MS = 3_000;
  private static final int MANY_EXCEPTIONS = 24;

  /** A node that is further than this from the others is away, and not worth waiting for. */
  private static final int NEAR_EPOCHS = 8;

  private double ms;
  private long revisedAtMs = Long.MAX_VALUE;

  long ms() {
    return (long) ms;
  }

  /** The slack grows as time passes while there is cause for it, and otherwise shrinks. */
  void revise(long nowMs, boolean hasBacklog, boolean ownersCatchUp, Watermarks published) {
    long elapsedMs = nowMs - Math.min(revisedAtMs, nowMs);
    revisedAtMs = nowMs;
    boolean grows = hasBacklog || (ownersCatchUp && hasManyExceptions(published));
    ms =
        Math.clamp(
            ms + (grows ? elapsedMs : ownersCatchUp ? -elapsedMs / 4.0 : -2 * elapsedMs),
            0,
            MOST_MS);
  }

  private static boolean hasManyExceptions(Watermarks published) {
    int near = 0;
    for (long epoch : published.epochs()) {
      near += Math.abs(epoch - published.epoch()) <= NEAR_EPOCHS ? 1 : 0;
    }
    return near > MANY_EXCEPTIONS;
  }
}
