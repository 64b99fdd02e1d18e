package obligo.node.report;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The nodes whose ledgers are far behind. A change starts after the furthest node, so to abandon a
 * rule until then would give up the instances of all that these have yet to send.
 */
public record Stragglers(ClusterStatus status, List<ProcessReport> reports) {
  /** A node of which neither its leader nor its partition says how far it is. */
  public Optional<String> anyUnknown() {
    return status.nodes().stream()
        .filter(node -> firstUnbegun(node).isEmpty())
        .map(ClusterStatus.Node::name)
        .findFirst();
  }

  /**
   * By name, the first epoch that each has not begun. An overloaded node is left out: its ledger is
   * behind because of the rule, and the backlog would fill the node again.
   *
   * @param leastStart the change starts no sooner, however far the nodes are
   */
  public Map<String, Long> behindByMoreThan(long epochs, long leastStart) {
    Map<String, Long> behind = new HashMap<>();
    long start = leastStart;
    for (ClusterStatus.Node node : status.nodes()) {
      long first = firstUnbegun(node).orElseThrow();
      start = Math.max(start, first);
      if (!node.closed()
          && status.troubles().stream().noneMatch(it -> it.isOverloadOf(node.name()))) {
        behind.put(node.name(), first);
      }
    }
    long near = start - epochs;
    behind.values().removeIf(first -> first >= near);
    return behind;
  }

  private Optional<Long> firstUnbegun(ClusterStatus.Node node) {
    Stream<Long> logged =
        reports.stream()
            .flatMap(report -> report.replicas().stream())
            .map(replica -> replica.loggedThrough().get(node.name()))
            .filter(Objects::nonNull)
            .map(last -> last + 1);
    return Stream.concat(logged, LateStart.firstUnbegun(node).stream()).max(Long::compare);
  }
}
