package obligo.cli.trace;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/**
 * The time between two rotated files of one log, whose names do not show that one follows the
 * other. It is unknown, since a file may have been left out there.
 */
record MissingFile(RecordFile earlier, RecordFile later) {
  /** When the clocks go forward. */
  private static final Duration SHORTEST_DAY = Duration.ofHours(23);

  static List<MissingFile> among(List<RecordFile> files, List<String> writers) {
    var bySeries =
        files.stream()
            .sorted(Comparator.comparingLong(RecordFile::earliestMs))
            .collect(groupingBy(file -> file.seriesAmong(writers), TreeMap::new, toList()));
    List<MissingFile> missing = new ArrayList<>();
    for (List<RecordFile> series : bySeries.values()) {
      RecordFile furthest = series.getFirst();
      for (RecordFile next : series) {
        if (next.earliestMs() > furthest.latestMs() + 1 && !follows(next, furthest, writers)) {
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

  /** Files are numbered upwards or downwards, with none for the newest, or named after days. */
  private static boolean follows(RecordFile later, RecordFile earlier, List<String> writers) {
    BigInteger one = numberOf(earlier, writers);
    BigInteger other = numberOf(later, writers);
    return one.subtract(other).abs().compareTo(BigInteger.ONE) <= 0
        || (one.toString().matches("(19|20)\\d{6}")
            && later.earliestMs() - earlier.latestMs() < SHORTEST_DAY.toMillis());
  }

  private static BigInteger numberOf(RecordFile file, List<String> writers) {
    String ending = file.writer().substring(file.seriesAmong(writers).length());
    return new BigInteger("0" + ending.replaceAll("\\D", ""));
  }
}
