package obligo.cli.trace;

import java.util.List;
import java.util.stream.Stream;
import obligo.model.EpochOffset;
import obligo.model.EpochTimes;

/**
 * The epochs that a trace's files cover from start to end. Only these are sealed, and the records
 * of any other are in a gap.
 */
record CoveredEpochs(
    List<RecordFile> all, EpochTimes times, EpochOffset offset, FirstEpochReaders readers) {
  /**
   * A gap would undo a restatement, though what it lacks came before that. So such an epoch is
   * sealed, unless a rule might take the seal for the absence of events.
   */
  long firstOf(int node, List<RecordFile> own) {
    long whole = firstWhole();
    long wholeMs = times.startMs(whole);
    boolean hasRestated =
        own.stream().anyMatch(it -> it.restatedMsByNode().getOrDefault(node, wholeMs) < wholeMs);
    return hasRestated && !readers.mayLookForEvents(node, wholeMs)
        ? Math.max(offset.firstEpoch(), whole - 1)
        : whole;
  }

  private long firstWhole() {
    long fromMs = all.stream().mapToLong(RecordFile::watchedFromMs).min().orElse(0);
    return Math.max(offset.firstEpoch(), offset.hasPast() ? times.epochAt(fromMs - 1) + 1 : 0);
  }

  /**
   * The first after them. As in a cluster, a named writer's silence is not taken for absence. Nor
   * is a file with no records, as a failed export leaves.
   */
  long endOf(int node, List<String> writers, List<RecordFile> own) {
    if (own.isEmpty()) {
      return offset.firstEpoch();
    }
    long latestMs =
        writers.isEmpty()
            ? all.stream().mapToLong(RecordFile::latestMs).max().orElse(0)
            : latestOfSlowestWriterMs(node, writers, own);
    return times.epochAt(latestMs + 1);
  }

  /** Files that are not named after the writers are taken to hold the records of them all. */
  private static long latestOfSlowestWriterMs(
      int node, List<String> writers, List<RecordFile> own) {
    if (!writers.containsAll(own.stream().map(RecordFile::writer).toList())) {
      return latestMs(node, own.stream());
    }
    return writers.stream()
        .mapToLong(writer -> latestMs(node, own.stream().filter(it -> it.writer().equals(writer))))
        .min()
        .orElseThrow();
  }

  private static long latestMs(int node, Stream<RecordFile> files) {
    return files.mapToLong(it -> it.latestMsOf(node)).max().orElse(0);
  }
}
