package obligo.model;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;

/**
 * Translates between epochs and times of day. Times are in milliseconds since 1970.
 *
 * @param originMs when epoch 0 begins, or would have begun
 */
public record EpochTimes(long originMs, long epochMs) {
  private static final DateTimeFormatter WITH_MILLIS =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  /** The epoch that is under way at a time. */
  public long epochAt(long timeMs) {
    return Math.floorDiv(timeMs - originMs, epochMs);
  }

  public long startMs(long epoch) {
    return originMs + epoch * epochMs;
  }

  /** ISO 8601 in UTC, always of one length, so that such texts sort as their times do. */
  public String startText(long epoch) {
    return WITH_MILLIS.format(start(epoch));
  }

  public Instant start(long epoch) {
    return Instant.ofEpochMilli(startMs(epoch));
  }
}
