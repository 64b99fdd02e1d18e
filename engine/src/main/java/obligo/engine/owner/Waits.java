package obligo.engine.owner;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts, for an operator, the instances that wait for each node that is behind, or for their
 * rule's turn.
 */
public final class Waits {
  /** A node, how far it has answered, and the instances that wait for it by their rules' names. */
  public record Wait(int node, long through, Map<String, Long> instances) {}

  private final Map<Integer, Wait> byNode = new TreeMap<>();

  private final Map<String, Long> costly = new TreeMap<>();

  public void add(int node, long through, String rule, long instances) {
    Wait wait = byNode.get(node);
    if (wait == null || through < wait.through()) {
      wait = new Wait(node, through, wait == null ? new TreeMap<>() : wait.instances());
      byNode.put(node, wait);
    }
    wait.instances().merge(rule, instances, Long::sum);
  }

  /** Counts an instance once for each node that owes it a window which ended by this epoch. */
  public void addOverdue(String rule, List<Awaited> awaited, long epoch) {
    var counted = new BitSet();
    for (Awaited each : awaited) {
      if (each.to() <= epoch) {
        each.forEachBehind(
            late -> {
              if (!counted.get(late.node())) {
                counted.set(late.node());
                add(late.node(), late.through(), rule, 1);
              }
            });
      }
    }
  }

  /** Adds instances that are late because of what their rule costs. */
  public void addCostly(String rule, long instances) {
    costly.merge(rule, instances, Long::sum);
  }

  public Map<String, Long> costly() {
    return costly;
  }

  public List<Wait> all() {
    return List.copyOf(byNode.values());
  }
}
