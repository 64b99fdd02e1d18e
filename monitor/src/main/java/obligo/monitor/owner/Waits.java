package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import obligo.monitor.obligation.Watermarks;

/** A count of the instances that wait for nodes that are behind. */
public final class Waits {
  /** A watermark that is this many epochs late is later than the promise allows. */
  static final int LATE_EPOCHS = 5;

  /** The instances that wait for one node, by the name of their rule. */
  public record ForNode(int node, long watermark, Map<String, Long> instances) {}

  private final SortedMap<Integer, ForNode> byNode = new TreeMap<>();

  public Collection<ForNode> all() {
    return byNode.values();
  }

  /** Counts the instances that wait in these queues for a watermark before {@code late}. */
  void addOverdue(Stream<WatermarkWaiters.ForNodes> queues, long late) {
    Map<Integer, Set<InstanceGroup>> waiting = new TreeMap<>();
    Map<Integer, Long> watermarks = new HashMap<>();
    for (WatermarkWaiters.ForNodes waiters : queues.toList()) {
      Watermarks told = waiters.watermarks();
      int[] behind = waiters.nodes.stream().filter(node -> told.epochOf(node) + 1 < late).toArray();
      for (int node : behind) {
        watermarks.merge(node, told.epochOf(node), Math::max);
        waiters.queue.forEachDueBefore(
            late,
            each -> {
              if (each.group.mayBeSpilled() && each.obligation.through(node) < FOREVER) {
                waiting.computeIfAbsent(node, _ -> new HashSet<>()).add(each.group);
              }
            });
      }
    }
    waiting.forEach(
        (node, groups) -> {
          long watermark = requireNonNull(watermarks.get(node));
          Map<String, Long> byRule = new HashMap<>();
          groups.forEach(group -> group.countWaits(watermark, late, byRule));
          add(node, watermark, byRule);
        });
  }

  void add(int node, long watermark, Map<String, Long> byRule) {
    if (!byRule.isEmpty()) {
      ForNode before = byNode.getOrDefault(node, new ForNode(node, watermark, new TreeMap<>()));
      byRule.forEach((rule, count) -> before.instances.merge(rule, count, Long::sum));
      byNode.put(node, new ForNode(node, Math.max(watermark, before.watermark), before.instances));
    }
  }
}
