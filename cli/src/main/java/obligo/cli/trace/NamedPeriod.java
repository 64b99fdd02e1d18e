package obligo.cli.trace;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.HOURS;
import static java.time.temporal.ChronoUnit.MINUTES;
import static java.time.temporal.ChronoUnit.MONTHS;
import static java.time.temporal.ChronoUnit.SECONDS;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;

/** The month, day, hour, minute or second that a rotated file is named after, in any zone. */
record NamedPeriod(LocalDateTime start, ChronoUnit unit) {
  private static final Map<Integer, ChronoUnit> UNIT_BY_DIGITS =
      Map.of(6, MONTHS, 8, DAYS, 10, HOURS, 12, MINUTES, 14, SECONDS);
  private static final String FIRST = "00000101000000";
  private static final String VALID =
      "(19|20)\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])([01]\\d|2[0-3])([0-5]\\d){2}";
  private static final DateTimeFormatter DIGITS = DateTimeFormatter.ofPattern("uuuuMMddHHmmss");

  /** Digits that name no time near the file's records are only a number. */
  static Optional<NamedPeriod> of(String digits, RecordFile file) {
    ChronoUnit unit = UNIT_BY_DIGITS.get(digits.length());
    if (unit == null) {
      return Optional.empty();
    }
    Instant latest = Instant.ofEpochMilli(file.latestMs());
    return Optional.of(digits + FIRST.substring(digits.length()))
        .filter(all -> all.matches(VALID))
        .map(all -> LocalDateTime.parse(all, DIGITS))
        .filter(start -> Math.abs(MONTHS.between(start, latest.atOffset(ZoneOffset.UTC))) <= 1)
        .map(start -> new NamedPeriod(start, unit));
  }

  /**
   * The least hole that a missing file leaves, since its neighbours may reach into its period.
   * February is short, and so is the day on which the clocks go forward.
   */
  Duration shortest() {
    return switch (unit) {
      case MONTHS -> Duration.ofDays(27);
      case DAYS -> Duration.ofHours(22);
      default -> unit.getDuration().multipliedBy(4).dividedBy(5);
    };
  }

  /**
   * Whether no period lies between them. Names may be finer than the rotation, as 10:00 and 10:15
   * are. A file that lasts well over half of such a step shows that the log has no smaller one.
   */
  boolean isJustBefore(NamedPeriod next, Duration longestFile) {
    long stepS = SECONDS.between(start, next.start);
    return unit == next.unit
        && (start.plus(1, unit).equals(next.start)
            || (stepS > 0
                && DAYS.getDuration().toSeconds() % stepS == 0
                && start.toLocalTime().toSecondOfDay() % stepS == 0
                && longestFile.multipliedBy(5).toSeconds() > 3 * stepS));
  }
}
