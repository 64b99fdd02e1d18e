package obligo.control;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import obligo.model.BadInput;

/** The newest report of each partition that one leader has had. Reports may come in any order. */
final class LatestReports {
  private final SortedMap<Integer, PartitionReport> reports = new TreeMap<>();

  /** By partition: when it last reported, or else when the leader began. */
  private final long[] heardMs;

  /**
   * The partitions whose last report to arrive said so. It has fewer commands than earlier ones.
   */
  private final BitSet halted = new BitSet();

  LatestReports(int partitions, long nowMs) {
    heardMs = new long[partitions];
    Arrays.fill(heardMs, nowMs);
  }

  void add(PartitionReport report, long nowMs) {
    if (report.partition() >= heardMs.length) {
      throw new BadInput("The verdict log has no partition " + report.partition());
    }
    heardMs[report.partition()] = nowMs;
    halted.set(report.partition(), report.standing().hasHalted());
    reports.merge(
        report.partition(),
        report,
        (old, now) -> now.standing().commands() >= old.standing().commands() ? now : old);
  }

  List<PartitionReport> all() {
    return List.copyOf(reports.values());
  }

  Optional<PartitionReport> of(int partition) {
    return Optional.ofNullable(reports.get(partition));
  }

  boolean hasHalted(int partition) {
    return halted.get(partition);
  }

  List<Integer> unheard() {
    return IntStream.range(0, heardMs.length)
        .boxed()
        .filter(it -> !reports.containsKey(it))
        .toList();
  }

  boolean isAbsent(int partition, long nowMs) {
    return nowMs - heardMs[partition] >= ControlServer.PATIENCE_MS;
  }

  /** Whether some partition has not reported, and has not had the time to. */
  boolean awaitsFirstWord(long nowMs) {
    return unheard().stream().anyMatch(partition -> !isAbsent(partition, nowMs));
  }
}
