package obligo.node.report;

import static java.util.Comparator.comparingLong;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import obligo.node.report.ProcessReport.Wait;

/**
 * Bounds the counts of waiting instances that a monitor reports, one for each node and rule. One
 * process gathers all of them, and when a site is late every owner may wait for every node of it.
 *
 * @param nodes how many the cluster began with
 */
public record LargestWaits(int nodes) {
  private static final int IN_A_CLUSTER = 200_000;
  private static final int LEAST_OF_A_MONITOR = 16;

  private record Count(String node, String rule, long instances) {}

  private int most() {
    return Math.max(LEAST_OF_A_MONITOR, IN_A_CLUSTER / nodes);
  }

  /** Whether some may have been left out of these. */
  boolean mayBeCut(List<Wait> waits) {
    return waits.stream().mapToInt(wait -> wait.instances().size()).sum() >= most();
  }

  public List<Wait> of(List<Wait> waits) {
    if (!mayBeCut(waits)) {
      return waits;
    }
    Map<String, Map<String, Long>> kept = new HashMap<>();
    waits.stream()
        .flatMap(
            wait ->
                wait.instances().entrySet().stream()
                    .map(rule -> new Count(wait.node(), rule.getKey(), rule.getValue())))
        .sorted(comparingLong(Count::instances).reversed())
        .limit(most())
        .forEach(
            it -> kept.computeIfAbsent(it.node, _ -> new TreeMap<>()).put(it.rule, it.instances));
    return waits.stream()
        .filter(wait -> kept.containsKey(wait.node()))
        .map(
            wait ->
                new Wait(
                    wait.node(),
                    wait.answeredThrough(),
                    kept.getOrDefault(wait.node(), Map.of()),
                    true))
        .toList();
  }
}
