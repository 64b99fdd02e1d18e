package obligo.monitor.post;

import obligo.monitor.time.Pace;

/**
 * A node tells its hub when it will next send, and the hub delivers just before. Sooner would take
 * a second packet for the stragglers; later would take one from the node, for what it then decides.
 * The time is told as a wait, so that no clocks need agree, and is brought forward by the round
 * trip that the node sees on such deliveries.
 */
final class Turn {
  static final int BITS = 6;
  static final int UNTOLD = -1;

  /** From a hub: this packet left at the time that it was told. */
  static final int KEPT = 0;

  private static final int STEPS_AN_EPOCH = 25;
  private static final int MARGIN_MS = 3;

  private final Pace pace;
  private long toldMs;
  private double roundTripMs;

  Turn(Pace pace) {
    this.pace = pace;
  }

  int tell() {
    long waitMs = pace.nextTurnMs() - (long) roundTripMs - MARGIN_MS - pace.nowMs();
    long steps = waitMs * STEPS_AN_EPOCH / pace.epochMs();
    if (steps <= KEPT || steps >= 1 << BITS) {
      return UNTOLD;
    }
    toldMs = read((int) steps);
    return (int) steps;
  }

  long read(int steps) {
    return pace.nowMs() + (long) steps * pace.epochMs() / STEPS_AN_EPOCH;
  }

  /** One that comes too late finds that the turn after has been told already. */
  void noteKept() {
    long sampleMs = Math.floorMod(pace.nowMs() - toldMs, 2L * pace.epochMs());
    if (sampleMs < pace.epochMs()) {
      roundTripMs += (sampleMs - roundTripMs) / 4;
    }
  }
}
