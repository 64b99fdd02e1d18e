package obligo.model;

import java.time.Instant;

/**
 * Translates between epochs and times of day. Times are in milliseconds since 1970.
 *
 * @param originMs when epoch 0 begins, or would have begun
 */
public record EpochTimes(long originMs, long epochMs) {
  /** The epoch that is under way at a time. */
  public long epochAt(long timeMs) {
    return Math.floorDiv(timeMs - originMs, epochMs);
  }

  public long startMs(long epoch) {
    return originMs + epoch * epochMs;
  }

  public Instant start(long epoch) {
    return Instant.ofEpochMilli(startMs(epoch));
  }
}
