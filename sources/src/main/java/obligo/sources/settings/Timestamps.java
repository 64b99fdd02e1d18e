package obligo.sources.settings;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import obligo.formats.Json;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/** The times of records, in nanoseconds since 1970. */
public final class Timestamps {
  public static final long NANOS_IN_MS = 1_000_000;

  private static final DateTimeFormatter EXTENDED =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .appendPattern("['T'][ ]")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .toFormatter(Locale.ROOT);

  private static final DateTimeFormatter BASIC =
      new DateTimeFormatterBuilder()
          .appendPattern("uuuuMMdd'T'HHmmss")
          .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
          .toFormatter(Locale.ROOT);

  /** Also takes what databases and loggers write: a space for the T, and +01 or +0100. */
  private static final DateTimeFormatter ISO_8601 =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .appendOptional(EXTENDED)
          .appendOptional(BASIC)
          .optionalStart()
          .appendPattern("[ ]")
          .parseLenient()
          .appendOffset("+HH", "Z")
          .optionalEnd()
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  /** Other names of zones are ambiguous. */
  private static final Pattern UTC = Pattern.compile("( ?\\+00:?00)? ?(UTC|GMT)$");

  private static final Pattern NUMBER =
      Pattern.compile("[0-9]{1,20}(\\.[0-9]{1,20})?([eE]\\+?[0-9]{1,2})?");

  /** An earlier time is a mistaken unit, or a clock that was never set. */
  private static final long EARLIEST_NS = TimeUnit.DAYS.toNanos(365);

  private static final int SECONDS_AT = "2030-01-31T14:00:".length();

  /** A whole second, with what its times have before and after their fractions. */
  private record Second(String head, String zone, long ns) {
    boolean isAround(int from, int to, String text) {
      return head.length() == from
          && zone.length() == text.length() - to
          && text.startsWith(head)
          && text.endsWith(zone);
    }
  }

  private final @Nullable TimeUnit unit;
  private final @Nullable ZoneId localZone;

  /** By their seconds, as records come out of order. Threads may race, since any there is right. */
  private final @Nullable Second[] recent = new Second[64];

  /** For Unix time in a unit, or ISO 8601 if there is none. Threads may share an instance. */
  public Timestamps(@Nullable TimeUnit unit) {
    this(unit, null);
  }

  /** The same, with a zone for the times that name none. */
  public Timestamps(@Nullable TimeUnit unit, @Nullable ZoneId localZone) {
    this.unit = unit;
    this.localZone = localZone;
  }

  /** A complaint lacks its subject, which the caller knows. */
  public long parseNs(String text) {
    try {
      long ns = unit == null ? iso(text) : unix(text, unit);
      if (ns < EARLIEST_NS) {
        throw new BadInput(outOfRange(text));
      }
      return ns;
    } catch (ArithmeticException e) {
      throw new BadInput(outOfRange(text), e);
    }
  }

  static boolean isNumber(String text) {
    return NUMBER.matcher(text).matches();
  }

  public static long toMs(long ns) {
    return Math.floorDiv(ns, NANOS_IN_MS);
  }

  private String outOfRange(String text) {
    return "is %s, which is not between 1971 and 2262%s"
        .formatted(Json.quote(text), unit == null ? "" : "; check the source's \"unit\"");
  }

  /** The JDK's parser costs as much as all the rest of a record, so it reads each second once. */
  private long iso(String text) {
    int from = text.indexOf('.') + 1;
    int to = from;
    long fractionNs = 0;
    for (long scale = 100_000_000; from > 0 && scale > 0 && isDigitAt(text, to); scale /= 10) {
      fractionNs += scale * (text.charAt(to++) - '0');
    }
    int slot =
        text.length() > SECONDS_AT + 1
            ? (10 * text.charAt(SECONDS_AT) + text.charAt(SECONDS_AT + 1)) % recent.length
            : 0;
    Second second = recent[slot];
    if (second == null || !second.isAround(from, to, text)) {
      second = new Second(text.substring(0, from), text.substring(to), anyIso(text) - fractionNs);
      recent[slot] = second;
    }
    return second.ns + fractionNs;
  }

  private static boolean isDigitAt(String text, int at) {
    return at < text.length() && text.charAt(at) >= '0' && text.charAt(at) <= '9';
  }

  private long anyIso(String text) {
    try {
      TemporalAccessor parsed =
          ISO_8601.parse(UTC.matcher(text.replace(',', '.')).replaceFirst("Z"));
      LocalDateTime local = LocalDateTime.from(parsed);
      ZoneOffset stated = parsed.query(TemporalQueries.offset());
      OffsetDateTime time = local.atOffset(stated != null ? stated : offsetAt(local, text));
      return Math.addExact(Math.multiplyExact(time.toEpochSecond(), 1_000_000_000), time.getNano());
    } catch (DateTimeException e) {
      throw new BadInput(
          notIso(text)
              + (NUMBER.matcher(text).matches()
                  ? "; for Unix time, give the source a \"unit\""
                  : ""),
          e);
    }
  }

  private String notIso(String text) {
    return "must be ISO 8601%s, such as 2030-01-31T14:00:00Z, but is %s"
        .formatted(localZone == null ? " with a zone" : "", Json.quote(text));
  }

  private ZoneOffset offsetAt(LocalDateTime local, String text) {
    if (localZone == null) {
      throw new BadInput(notIso(text) + "; for records that name none, give the source a \"zone\"");
    }
    List<ZoneOffset> offsets = localZone.getRules().getValidOffsets(local);
    if (offsets.size() != 1) {
      throw new BadInput(
          "is %s, which %s in %s, since its clocks are changed then"
              .formatted(
                  Json.quote(text), offsets.isEmpty() ? "never comes" : "comes twice", localZone));
    }
    return offsets.getFirst();
  }

  private static long unix(String text, TimeUnit unit) {
    int digits = 0;
    while (isDigitAt(text, digits)) {
      digits++;
    }
    if (digits == text.length() && digits > 0 && digits < 19) {
      return Math.multiplyExact(Long.parseLong(text), unit.toNanos(1));
    } else if (!NUMBER.matcher(text).matches()) {
      throw new BadInput(
          "must be a number, since the source has a \"unit\", but is " + Json.quote(text));
    }
    return new BigDecimal(text)
        .multiply(BigDecimal.valueOf(unit.toNanos(1)))
        .toBigInteger()
        .longValueExact();
  }
}
