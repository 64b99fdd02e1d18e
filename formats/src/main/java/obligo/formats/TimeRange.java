package obligo.formats;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Optional;
import java.util.function.LongPredicate;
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
  static Instant parse(String name, String text) {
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

  /** Tells the epochs that lie in it, in whole or in part. */
  LongPredicate epochs(Optional<EpochTimes> timetable) {
    if (equals(ALL)) {
      return _ -> true;
    }
    EpochTimes times =
        timetable.orElseThrow(
            () ->
                new BadInput(
                    "this cluster's epochs are not times of day; that takes sources.json or --first-epoch now when it is born"));
    long from = since.map(time -> times.epochAt(time.toEpochMilli())).orElse(Long.MIN_VALUE);
    long through = until.map(time -> times.epochAt(time.toEpochMilli() - 1)).orElse(Long.MAX_VALUE);
    return epoch -> epoch >= from && epoch <= through;
  }
}
