package obligo.cli.trace;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.math.BigInteger;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The time between two rotated files of one log, whose names do not show that one follows the
 * other. It is unknown, since a file may have been left out there.
 */
record MissingFile(RecordFile earlier, RecordFile later) {
  static List<MissingFile> among(List<RecordFile> files, List<String> writers) {
    var bySeries =
        files.stream()
            .sorted(Comparator.comparingLong(RecordFile::earliestMs))
            .collect(groupingBy(file -> file.seriesAmong(writers), TreeMap::new, toList()));
    List<MissingFile> missing = new ArrayList<>();
    for (List<RecordFile> series : bySeries.values()) {
      RecordFile furthest = series.getFirst();
      boolean areAlike = haveAsManyDigits(series, writers);
      for (RecordFile next : series) {
        if (next.earliestMs() > furthest.latestMs() + 1
            && !follows(next, furthest, writers, areAlike)) {
          missing.add(new MissingFile(furthest, next));
        }
        furthest = next.latestMs() > furthest.latestMs() ? next : furthest;
      }
    }
    return missing;
  }

  BadLines.Span span() {
    return new BadLines.Span(earlier.latestMs() + 1, later.earliestMs() - 1);
  }

  /** Files are numbered upwards or downwards, or named after times, with neither for the newest. */
  private static boolean follows(
      RecordFile later, RecordFile earlier, List<String> writers, boolean areAlike) {
    String one = digitsOf(earlier, writers);
    String other = digitsOf(later, writers);
    if (new BigInteger("0" + one).subtract(new BigInteger("0" + other)).abs().bitLength() <= 1) {
      return true;
    }
    Optional<NamedPeriod> named = NamedPeriod.of(one, earlier);
    if (named.isEmpty()) {
      return false;
    }
    NamedPeriod period = named.get();
    boolean isDay = period.unit() == ChronoUnit.DAYS;
    // In 2030-01-31.10, or beside 2030-01-31-9, the last number counts the files of a day.
    if (!isDay && (!areAlike || earlier.writer().matches(".*-\\d\\d-\\d\\d\\.\\d+"))) {
      return false;
    }
    long holeMs = later.earliestMs() - earlier.latestMs();
    Duration longest = Duration.ofMillis(Math.max(lengthMs(earlier), lengthMs(later)));
    return ((isDay || other.isEmpty()) && holeMs < period.shortest().toMillis())
        || NamedPeriod.of(other, later).filter(it -> period.isJustBefore(it, longest)).isPresent();
  }

  private static boolean haveAsManyDigits(List<RecordFile> series, List<String> writers) {
    return series.stream()
            .mapToInt(file -> digitsOf(file, writers).length())
            .filter(length -> length > 0)
            .distinct()
            .count()
        == 1;
  }

  private static long lengthMs(RecordFile file) {
    return file.latestMs() - file.earliestMs();
  }

  private static String digitsOf(RecordFile file, List<String> writers) {
    return file.writer().substring(file.seriesAmong(writers).length()).replaceAll("\\D", "");
  }
}
