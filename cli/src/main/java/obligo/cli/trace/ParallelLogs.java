package obligo.cli.trace;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells writers apart that no list names. A name may be a writer's or a period's, but only the logs
 * of different writers run side by side.
 */
final class ParallelLogs {
  private record Span(long fromMs, long untilMs) {
    static Span of(List<RecordFile> log) {
      return new Span(
          log.stream().mapToLong(RecordFile::earliestMs).min().orElseThrow(),
          log.stream().mapToLong(RecordFile::latestMs).max().orElseThrow());
    }

    /** Files that follow each other may overlap a little too. */
    boolean isBeside(Span other) {
      long sharedMs = Math.min(untilMs, other.untilMs) - Math.max(fromMs, other.fromMs);
      return 2 * sharedMs >= Math.min(untilMs - fromMs, other.untilMs - other.fromMs);
    }
  }

  private ParallelLogs() {}

  /** Each writer's files. */
  static Stream<List<RecordFile>> among(List<RecordFile> files) {
    return split(files, file -> file.seriesAmong(List.of()))
        .flatMap(series -> split(series, file -> file.hostAmong(List.of())));
  }

  private static Stream<List<RecordFile>> split(
      List<RecordFile> files, Function<RecordFile, String> stem) {
    Collection<List<RecordFile>> logs =
        files.stream().collect(groupingBy(stem, TreeMap::new, toList())).values();
    List<Span> spans = logs.stream().map(Span::of).toList();
    boolean areParallel =
        IntStream.range(0, spans.size())
            .anyMatch(at -> spans.stream().limit(at).anyMatch(spans.get(at)::isBeside));
    return areParallel ? logs.stream() : Stream.of(files);
  }
}
