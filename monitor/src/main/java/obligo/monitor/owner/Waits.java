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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.Plan;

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
          add(node, watermark, count(groups, watermark, late));
        });
  }

  /** Events can keep tens of millions of instances open, so each rule is named only once. */
  static Map<String, Long> count(Collection<InstanceGroup> groups, long watermark, long late) {
    Map<String, Long> byRule = new HashMap<>();
    Map<Plan, long[]> byNumber = new HashMap<>();
    for (InstanceGroup group : groups) {
      if (group instanceof TriggerInstances triggered) {
        triggered.countOpen(
            byNumber.computeIfAbsent(group.plan, plan -> new long[plan.rules().size()]));
      } else {
        group.countWaits(watermark, late, byRule);
      }
    }
    byNumber.forEach(
        (plan, counts) ->
            IntStream.range(0, counts.length)
                .filter(rule -> counts[rule] > 0)
                .forEach(rule -> byRule.merge(plan.written(rule).name(), counts[rule], Long::sum)));
    return byRule;
  }

  void add(int node, long watermark, Map<String, Long> byRule) {
    if (!byRule.isEmpty()) {
      ForNode before = byNode.getOrDefault(node, new ForNode(node, watermark, new TreeMap<>()));
      byRule.forEach((rule, count) -> before.instances.merge(rule, count, Long::sum));
      byNode.put(node, new ForNode(node, Math.max(watermark, before.watermark), before.instances));
    }
  }
}
