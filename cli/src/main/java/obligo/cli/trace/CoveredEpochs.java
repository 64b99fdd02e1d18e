package obligo.cli.trace;

import java.util.List;
import java.util.stream.Stream;
import obligo.model.EpochOffset;
import obligo.model.EpochTimes;

/**
 * The epochs that a trace's files cover from start to end. Only these are sealed, and the records
 * of any other are in a gap.
 */
record CoveredEpochs(List<RecordFile> all, EpochTimes times, EpochOffset offset) {
  /** States begin here. This epoch may lack its start, but nothing after the first record. */
  long firstBegun() {
    return Math.max(offset.firstEpoch(), offset.hasPast() ? times.epochAt(earliestMs()) : 0);
  }

  long firstWhole() {
    return Math.max(firstBegun(), offset.hasPast() ? times.epochAt(earliestMs() - 1) + 1 : 0);
  }

  private long earliestMs() {
    return all.stream().mapToLong(RecordFile::earliestMs).min().orElse(0);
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
    return writers.stream()
        .mapToLong(
            writer ->
                latestMs(
                    node,
                    own.stream()
                        .filter(it -> it.writerAmong(writers).orElse(writer).equals(writer))))
        .min()
        .orElseThrow();
  }

  private static long latestMs(int node, Stream<RecordFile> files) {
    return files.mapToLong(it -> it.latestMsOf(node)).max().orElse(0);
  }
}
