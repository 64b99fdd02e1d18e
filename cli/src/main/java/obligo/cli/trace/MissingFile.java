package obligo.cli.trace;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.math.BigInteger;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The time between two files of one writer, whose names do not show that one follows the other. It
 * is unknown, since a file may have been left out there.
 */
record MissingFile(RecordFile earlier, RecordFile later) {
  static List<MissingFile> among(CoveredEpochs covered) {
    List<String> writers = covered.writers();
    // Only their times tell apart the logs of hosts that are named after the date.
    Stream<MissingFile> ofEachLog =
        covered
            .logs()
            .flatMap(log -> byStem(sorted(log), file -> file.hostAmong(writers)))
            .flatMap(log -> within(log.getValue(), log.getKey()));
    return Stream.concat(
            covered.filesOfEachWriter().flatMap(its -> ofOneWriter(sorted(its), writers)),
            ofEachLog)
        .distinct()
        .toList();
  }

  private static List<RecordFile> sorted(List<RecordFile> files) {
    return files.stream().sorted(Comparator.comparingLong(RecordFile::begunMs)).toList();
  }

  /** A name can be read in two ways, and a file that is missing by either counts. */
  private static Stream<MissingFile> ofOneWriter(List<RecordFile> files, List<String> writers) {
    List<Map.Entry<String, List<RecordFile>>> logs =
        Stream.concat(
                byStem(files, file -> file.seriesAmong(writers)),
                byStem(files, file -> file.hostAmong(writers)))
            .toList();
    return Stream.concat(
        logs.stream().flatMap(log -> within(log.getValue(), log.getKey())),
        holesIn(files)
            .filter(hole -> logs.stream().noneMatch(log -> hole.liesWithin(log.getValue())))
            .filter(hole -> !hole.isBetweenNumberedNeighbours()));
  }

  private static Stream<Map.Entry<String, List<RecordFile>>> byStem(
      List<RecordFile> files, Function<RecordFile, String> stem) {
    return files.stream().collect(groupingBy(stem, TreeMap::new, toList())).entrySet().stream();
  }

  private static Stream<MissingFile> within(List<RecordFile> log, String stem) {
    boolean areAlike = haveAsManyDigits(log, stem);
    return holesIn(log).filter(hole -> !follows(hole.later, hole.earlier, stem, areAlike));
  }

  /** The times that none of these files covers. They must be sorted by their beginnings. */
  private static Stream<MissingFile> holesIn(List<RecordFile> files) {
    Stream.Builder<MissingFile> holes = Stream.builder();
    RecordFile furthest = null;
    for (RecordFile next : files) {
      if (furthest != null && next.begunMs() > furthest.latestMs() + 1) {
        holes.add(new MissingFile(furthest, next));
      }
      furthest = furthest == null || next.latestMs() > furthest.latestMs() ? next : furthest;
    }
    return holes.build();
  }

  private boolean liesWithin(List<RecordFile> sorted) {
    return sorted.getFirst().begunMs() <= earlier.latestMs()
        && sorted.getLast().begunMs() >= later.begunMs();
  }

  /** As {@code export1} and {@code export2} are, which could also be two writers' logs. */
  private boolean isBetweenNumberedNeighbours() {
    String stem = earlier.writer().replaceFirst("\\d+$", "");
    return later.writer().matches(Pattern.quote(stem) + "\\d+")
        && follows(later, earlier, stem, false);
  }

  BadLines.Span span() {
    return new BadLines.Span(
        earlier.latestMs() - earlier.frayedMs() + 1, later.wholeFromMs(later.frayedMs()) - 1);
  }

  /** Files are numbered upwards or downwards, or named after times, with neither for the newest. */
  private static boolean follows(
      RecordFile later, RecordFile earlier, String stem, boolean areAlike) {
    String one = digitsOf(earlier, stem);
    String other = digitsOf(later, stem);
    // Between 2030-01-30.9 and 2030-01-31.0 there may be 2030-01-30.10.
    boolean beginsACount = later.writer().matches(".*\\d\\D0") && one.endsWith("9");
    if (!one.equals(other)
        && !beginsACount
        && new BigInteger("0" + one).subtract(new BigInteger("0" + other)).abs().bitLength() <= 1) {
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
    long holeMs = later.begunMs() - earlier.latestMs();
    Duration longest = Duration.ofMillis(Math.max(lengthMs(earlier), lengthMs(later)));
    return ((isDay || other.isEmpty()) && holeMs < period.shortest().toMillis())
        || NamedPeriod.of(other, later).filter(it -> period.isJustBefore(it, longest)).isPresent();
  }

  private static boolean haveAsManyDigits(List<RecordFile> series, String stem) {
    return series.stream()
            .mapToInt(file -> digitsOf(file, stem).length())
            .filter(length -> length > 0)
            .distinct()
            .count()
        == 1;
  }

  private static long lengthMs(RecordFile file) {
    return file.latestMs() - file.begunMs();
  }

  private static String digitsOf(RecordFile file, String stem) {
    return file.writer().substring(stem.length()).replaceAll("\\D", "");
  }
}
