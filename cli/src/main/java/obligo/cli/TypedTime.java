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
import obligo.sources.settings.Durations;

/** A time as somebody types it after an option. */
public final class TypedTime {
  private TypedTime() {}

  public static Instant parse(String option, String text) {
    return parse(option, text, ZonedDateTime.now(ZoneId.systemDefault()));
  }

  /**
   * The start of a period. A time of day that has yet to come today is yesterday's, and so is the
   * period's {@link #end} if that then follows it.
   */
  public static Instant start(String option, String text) {
    return start(option, text, ZonedDateTime.now(ZoneId.systemDefault()));
  }

  static Instant start(String option, String text, ZonedDateTime now) {
    return parse(option, text, isStillToCome(text, now) ? now.minusDays(1) : now);
  }

  /** The end of a period whose start was typed as {@code start}, which may be empty. */
  public static Instant end(String option, String text, String start) {
    return end(option, text, start, ZonedDateTime.now(ZoneId.systemDefault()));
  }

  static Instant end(String option, String text, String start, ZonedDateTime now) {
    boolean isYesterdays =
        isStillToCome(start, now)
            && isTimeOfDay(text)
            && parse(option, text, now).isAfter(parse(option, start, now));
    return parse(option, text, isYesterdays ? now.minusDays(1) : now);
  }

  private static boolean isStillToCome(String text, ZonedDateTime now) {
    return isTimeOfDay(text) && parse("the start", text, now).isAfter(now.toInstant());
  }

  private static boolean isTimeOfDay(String text) {
    return text.contains(":") && !text.contains("-");
  }

  /** The day and the zone are those of {@code now}, unless they are given. A duration means ago. */
  static Instant parse(String option, String text, ZonedDateTime now) {
    OptionalLong agoMs = Durations.parseMs(text);
    try {
      if (agoMs.isPresent()) {
        return now.toInstant().minusMillis(agoMs.getAsLong());
      } else if (!text.contains(":")) {
        return LocalDate.parse(text).atStartOfDay(now.getZone()).toInstant();
      } else if (isTimeOfDay(text)) {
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
