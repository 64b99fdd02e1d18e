package obligo.control;

import java.util.Arrays;
import java.util.Comparator;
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
   * The last to arrive. That of a partition which has gone back has fewer commands than earlier
   * ones.
   */
  private final SortedMap<Integer, PartitionReport> last = new TreeMap<>();

  LatestReports(int partitions, long nowMs) {
    heardMs = new long[partitions];
    Arrays.fill(heardMs, nowMs);
  }

  void add(PartitionReport report, long nowMs) {
    if (report.partition() >= heardMs.length) {
      throw new BadInput("The verdict log has no partition " + report.partition());
    }
    heardMs[report.partition()] = nowMs;
    last.put(report.partition(), report);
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
    PartitionReport report = last.get(partition);
    return report != null && report.standing().hasHalted();
  }

  /** Forgets what partitions said before they went back. */
  void keepOnlyTheLast() {
    reports.putAll(last);
  }

  boolean haveAllToldTheirLineage() {
    return unheard().isEmpty()
        && last.values().stream().allMatch(it -> it.lineage().version() == it.standing().version());
  }

  /** Names two, of the partitions and the control log, that have other rules for some epoch. */
  Optional<String> whoDisagree(Lineage ofControlLog) {
    Optional<PartitionReport> ahead =
        last.values().stream()
            .filter(it -> it.lineage().version() > ofControlLog.version())
            .max(Comparator.comparingInt(it -> it.lineage().version()));
    Lineage longest = ahead.map(PartitionReport::lineage).orElse(ofControlLog);
    String holder = ahead.map(it -> "partition " + it.partition()).orElse("the control log");
    if (!ofControlLog.leadsTo(longest, 0)) {
      return Optional.of(holder + " and the control log");
    }
    return last.values().stream()
        .filter(it -> !it.lineage().leadsTo(longest, it.standing().limit()))
        .findFirst()
        .map(it -> "partition " + it.partition() + " and " + holder);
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
