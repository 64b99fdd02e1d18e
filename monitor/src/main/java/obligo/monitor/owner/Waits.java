package obligo.monitor.owner;

import java.util.Collection;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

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

  void add(int node, long watermark, Map<String, Long> byRule) {
    if (!byRule.isEmpty()) {
      ForNode before = byNode.getOrDefault(node, new ForNode(node, watermark, new TreeMap<>()));
      byRule.forEach((rule, count) -> before.instances.merge(rule, count, Long::sum));
      byNode.put(node, new ForNode(node, Math.max(watermark, before.watermark), before.instances));
    }
  }
}
