package obligo.cli.trace;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.model.EpochOffset;
import obligo.model.EpochTimes;

/**
 * The epochs that one source's files cover from start to end. Only these are sealed, and the
 * records of any other are in a gap. What other sources' files cover says nothing of this one.
 *
 * @param writers empty if the source takes any
 */
record CoveredEpochs(
    List<RecordFile> files, List<String> writers, EpochTimes times, EpochOffset offset) {
  /** A time at which a file begins or ends. */
  private interface Edge {
    long timeMs(RecordFile file, long frayedMs);

    /** A file that is too short to show its log's disorder has it all the same. */
    default LongStream ofEach(List<RecordFile> log) {
      long ofTheLogMs = log.stream().mapToLong(RecordFile::frayedMs).max().orElse(0);
      return log.stream()
          .mapToLong(it -> timeMs(it, it.canShow(ofTheLogMs) ? it.frayedMs() : ofTheLogMs));
    }
  }

  /** States begin here. This epoch may lack its start, but nothing after the first record. */
  long firstBegun() {
    return Math.max(
        offset.firstEpoch(),
        offset.hasPast() ? times.epochAt(leastOf(files, RecordFile::earliestMs)) : 0);
  }

  /** The first that the files of every writer cover from its start. */
  long firstWhole() {
    long wholeMs = allBeginMs(RecordFile::wholeFromMs);
    return Math.max(firstBegun(), offset.hasPast() ? times.epochAt(wholeMs - 1) + 1 : 0);
  }

  /** A writer whose files begin in a later epoch may have changed states in those before this. */
  long statesUnknownBefore() {
    return offset.hasPast()
            && times.epochAt(allBeginMs((file, _) -> file.earliestMs())) > firstBegun()
        ? firstWhole()
        : 0;
  }

  private long allBeginMs(Edge begin) {
    return logs().mapToLong(its -> begin.ofEach(its).min().orElse(0)).max().orElseThrow();
  }

  private static long leastOf(List<RecordFile> files, ToLongFunction<RecordFile> timeMs) {
    return files.stream().mapToLong(timeMs).min().orElse(0);
  }

  /**
   * The first after them. As in a cluster, a named writer's silence is not taken for absence. Nor
   * is a file with no records, as a failed export leaves.
   */
  long endOf(int node) {
    if (files.isEmpty()) {
      return offset.firstEpoch();
    }
    long untilMs = allEndMs(logs(), (file, frayedMs) -> file.latestMs() - frayedMs);
    if (!writers.isEmpty()) {
      // A log that is named after no writer may be that of another node of the group.
      untilMs =
          Math.min(untilMs, allEndMs(filesOfEachWriter(), (file, _) -> file.latestMsOf(node)));
    }
    return times.epochAt(untilMs + 1);
  }

  private static long allEndMs(Stream<List<RecordFile>> logs, Edge end) {
    return logs.mapToLong(its -> end.ofEach(its).max().orElse(0)).min().orElseThrow();
  }

  /** The last file of each writer that stops in an earlier epoch than another. */
  List<RecordFile> endingEarly() {
    long lastEpoch = times.epochAt(files.stream().mapToLong(RecordFile::latestMs).max().orElse(0));
    return logs()
        .flatMap(its -> its.stream().max(Comparator.comparingLong(RecordFile::latestMs)).stream())
        .filter(last -> times.epochAt(last.latestMs()) < lastEpoch)
        .distinct()
        .toList();
  }

  /** Each must cover a time, for that to be covered. */
  Stream<List<RecordFile>> logs() {
    return files.stream().anyMatch(file -> file.writerAmong(writers).isPresent())
        ? filesOfEachWriter()
        : ParallelLogs.among(files);
  }

  /** Files that are not named after the writers are taken to hold the records of them all. */
  Stream<List<RecordFile>> filesOfEachWriter() {
    return writers.isEmpty()
        ? Stream.of(files)
        : writers.stream()
            .map(
                writer ->
                    files.stream()
                        .filter(it -> it.writerAmong(writers).orElse(writer).equals(writer))
                        .toList());
  }
}
