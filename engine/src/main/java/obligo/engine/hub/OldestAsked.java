package obligo.engine.hub;

import obligo.model.Epochs;

/** The earliest epoch that the searches of a {@link Flow} have lately begun in. */
final class OldestAsked {
  /** An owner that is catching up asks again within so long. */
  private static final long PERIOD_MS = 20_000;

  private long inThisRound = Epochs.FOREVER;
  private long inThisPeriod = Epochs.FOREVER;
  private long inTheLastPeriod = Epochs.FOREVER;
  private long periodEndsMs = Long.MIN_VALUE;

  void note(long epoch) {
    inThisRound = Math.min(inThisRound, epoch);
  }

  /** Returns the earliest since the last call. */
  long endRound(long nowMs) {
    if (nowMs >= periodEndsMs) {
      periodEndsMs = nowMs + PERIOD_MS;
      inTheLastPeriod = inThisPeriod;
      inThisPeriod = Epochs.FOREVER;
    }
    long earliest = inThisRound;
    inThisPeriod = Math.min(inThisPeriod, earliest);
    inThisRound = Epochs.FOREVER;
    return earliest;
  }

  /** As of the last round's end. */
  long epoch() {
    return Math.min(inThisPeriod, inTheLastPeriod);
  }
}
