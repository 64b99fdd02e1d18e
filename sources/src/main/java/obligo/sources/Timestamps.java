package obligo.sources;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import obligo.formats.Json;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/** The times of records, in nanoseconds since 1970. */
public final class Timestamps {
  static final long NANOS_IN_MS = 1_000_000;

  /** Also takes what databases and loggers write: a space for the T, and +01 or +0100. */
  private static final DateTimeFormatter ISO_8601 =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .appendPattern("['T'][ ]")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[ ]")
          .parseLenient()
          .appendOffset("+HH", "Z")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final Pattern NUMBER =
      Pattern.compile("[0-9]{1,20}(\\.[0-9]{1,20})?([eE]\\+?[0-9]{1,2})?");

  /** An earlier time is a mistaken unit, or a clock that was never set. */
  private static final long EARLIEST_NS = TimeUnit.DAYS.toNanos(365);

  private Timestamps() {}

  /** Reads Unix time in a unit, or ISO 8601 if there is none. A complaint lacks its subject. */
  public static long parseNs(String text, @Nullable TimeUnit unit) {
    try {
      long ns = unit == null ? iso(text) : unix(text, unit);
      if (ns < EARLIEST_NS) {
        throw new BadInput(outOfRange(text, unit));
      }
      return ns;
    } catch (ArithmeticException e) {
      throw new BadInput(outOfRange(text, unit), e);
    }
  }

  public static long toMs(long ns) {
    return Math.floorDiv(ns, NANOS_IN_MS);
  }

  private static String outOfRange(String text, @Nullable TimeUnit unit) {
    return "is %s, which is not between 1971 and 2262%s"
        .formatted(Json.quote(text), unit == null ? "" : "; check the source's \"unit\"");
  }

  private static long iso(String text) {
    try {
      OffsetDateTime time = OffsetDateTime.parse(text, ISO_8601);
      return Math.addExact(Math.multiplyExact(time.toEpochSecond(), 1_000_000_000), time.getNano());
    } catch (DateTimeException e) {
      throw new BadInput(
          "must be ISO 8601 with a zone, such as 2030-01-31T14:00:00Z, but is "
              + Json.quote(text)
              + (NUMBER.matcher(text).matches()
                  ? "; for Unix time, give the source a \"unit\""
                  : ""),
          e);
    }
  }

  private static long unix(String text, TimeUnit unit) {
    if (!NUMBER.matcher(text).matches()) {
      throw new BadInput(
          "must be a number, since the source has a \"unit\", but is " + Json.quote(text));
    }
    return new BigDecimal(text)
        .multiply(BigDecimal.valueOf(unit.toNanos(1)))
        .toBigInteger()
        .longValueExact();
  }
}
