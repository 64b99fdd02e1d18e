package obligo.formats;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Optional;
import obligo.model.BadInput;
import obligo.model.EpochTimes;

/** The times from one up to, but not including, another. Either end may be open. */
public record TimeRange(Optional<Instant> since, Optional<Instant> until) {
  public static final TimeRange ALL = new TimeRange(Optional.empty(), Optional.empty());

  public TimeRange {
    if (since.isPresent() && until.isPresent() && !since.get().isBefore(until.get())) {
      throw new BadInput(
          "since is %s, which is not before until, %s".formatted(since.get(), until.get()));
    }
  }

  /** Reads a parameter of a URL, where a plus sign that was not escaped has become a space. */
  public static Instant parse(String name, String text) {
    try {
      return Instant.ofEpochMilli(
          OffsetDateTime.parse(text.replace(' ', '+')).toInstant().toEpochMilli());
    } catch (DateTimeException | ArithmeticException e) {
      throw new BadInput(
          name
              + " must be ISO 8601 with a zone, such as 2030-01-31T14:00:00Z, but is "
              + Json.quote(text),
          e);
    }
  }

  /** The first epoch that lies in it, in whole or in part. */
  public long firstEpoch(Optional<EpochTimes> timetable) {
    return since.map(time -> epochAt(time.toEpochMilli(), timetable)).orElse(Long.MIN_VALUE);
  }

  /** The last such epoch. */
  public long lastEpoch(Optional<EpochTimes> timetable) {
    return until.map(time -> epochAt(time.toEpochMilli() - 1, timetable)).orElse(Long.MAX_VALUE);
  }

  private static long epochAt(long timeMs, Optional<EpochTimes> timetable) {
    return timetable
        .orElseThrow(
            () ->
                new BadInput(
                    "this cluster's epochs are not times of day; that takes sources.json or --first-epoch now when it is born"))
        .epochAt(timeMs);
  }
}
