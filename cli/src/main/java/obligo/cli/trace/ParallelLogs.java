package obligo.cli.trace;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Tells writers apart that no list names. A name may be a writer's or a period's, but only the logs
 * of different writers run side by side.
 */
final class ParallelLogs {
  private record Span(long fromMs, long untilMs) {
    static List<Span> ofTheWhole(List<RecordFile> log) {
      return List.of(
          new Span(
              log.stream().mapToLong(RecordFile::begunMs).min().orElseThrow(),
              log.stream().mapToLong(RecordFile::latestMs).max().orElseThrow()));
    }

    /** The files of one log share no more than their frayed ends. */
    static List<Span> ofEachFile(List<RecordFile> log) {
      return log.stream().map(Span::of).toList();
    }

    private static Span of(RecordFile file) {
      long frayedMs = file.canShow(file.frayedMs()) ? file.frayedMs() : 0;
      return new Span(file.wholeFromMs(frayedMs), file.latestMs() - frayedMs);
    }

    /** Files that follow each other may overlap a little too. */
    boolean isBeside(Span other) {
      long sharedMs = Math.min(untilMs, other.untilMs) - Math.max(fromMs, other.fromMs);
      return fromMs < other.untilMs
          && other.fromMs < untilMs
          && 2 * sharedMs >= Math.min(untilMs - fromMs, other.untilMs - other.fromMs);
    }
  }

  private ParallelLogs() {}

  /** Each writer's files. */
  static Stream<List<RecordFile>> among(List<RecordFile> files) {
    return split(files, RecordFile::stem, Span::ofTheWhole)
        .flatMap(alike -> split(alike, file -> file.hostAmong(List.of()), Span::ofTheWhole))
        .flatMap(alike -> split(alike, RecordFile::undatedName, Span::ofEachFile));
  }

  private static Stream<List<RecordFile>> split(
      List<RecordFile> files,
      Function<RecordFile, String> name,
      Function<List<RecordFile>, List<Span>> spansOf) {
    Collection<List<RecordFile>> logs =
        files.stream().collect(groupingBy(name, TreeMap::new, toList())).values();
    List<Span> ofOthers = new ArrayList<>();
    for (List<RecordFile> log : logs) {
      List<Span> own = spansOf.apply(log);
      if (own.stream().anyMatch(span -> ofOthers.stream().anyMatch(span::isBeside))) {
        return logs.stream();
      }
      ofOthers.addAll(own);
    }
    return Stream.of(files);
  }
}
