package obligo.cli;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.OptionalLong;
import obligo.formats.Json;
import obligo.model.BadInput;
import obligo.sources.Durations;

/** A time as somebody types it after an option. */
public final class TypedTime {
  private TypedTime() {}

  public static Instant parse(String option, String text) {
    return parse(option, text, ZonedDateTime.now(ZoneId.systemDefault()));
  }

  /** The day and the zone are those of {@code now}, unless they are given. A duration means ago. */
  static Instant parse(String option, String text, ZonedDateTime now) {
    OptionalLong agoMs = Durations.parseMs(text);
    try {
      if (agoMs.isPresent()) {
        return now.toInstant().minusMillis(agoMs.getAsLong());
      } else if (!text.contains(":")) {
        return LocalDate.parse(text).atStartOfDay(now.getZone()).toInstant();
      } else if (!text.contains("-")) {
        return now.with(LocalTime.parse(text.indexOf(':') == 1 ? "0" + text : text)).toInstant();
      }
      return DateTimeFormatter.ISO_DATE_TIME
          .withZone(now.getZone())
          .parse(text.replace(' ', 'T'), Instant::from);
    } catch (DateTimeException e) {
      throw new BadInput(
          "%s takes a time such as 14:00, 2030-01-31, 2030-01-31T14:00Z, or 15m for that long ago, but not %s"
              .formatted(option, Json.quote(text)),
          e);
    }
  }
}
