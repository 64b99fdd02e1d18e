package obligo.node.report;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import obligo.language.LookBacks;
import obligo.model.Position;

/** How long a change of rules waits for the version before it, which may look far back. */
public final class LateStart {

  public static final long LONG_WAIT_EPOCHS = LookBacks.LONG_WAIT_EPOCHS;

  private LateStart() {}

  /**
   * How far the furthest monitor is ahead of at least half of the ledgers that send unhindered. No
   * change can start sooner. A ledger that is refused does not count: a change may be what frees
   * it.
   */
  public static long epochsLeapt(ClusterStatus status) {
    Set<String> refused =
        status.troubles().stream()
            .filter(trouble -> trouble.has(Trouble.Cause.LEDGER_REFUSED))
            .map(Trouble::subject)
            .collect(Collectors.toSet());
    List<Long> sending =
        status.nodes().stream()
            .filter(node -> !node.silent() && !node.closed() && !refused.contains(node.name()))
            .map(ClusterStatus.Node::position)
            .filter(Objects::nonNull)
            .map(Position::epoch)
            .sorted()
            .toList();
    return sending.isEmpty() ? 0 : furthest(0, status) - sending.get((sending.size() - 1) / 2);
  }

  /**
   * An epoch before which the next version cannot start. Nodes can be beyond every grant while the
   * log is away, and a version that starts behind them makes them judge those epochs again.
   *
   * @param granted the first epoch that the control log has granted to no partition
   */
  public static long earliest(long granted, long firstEpoch, ClusterStatus status) {
    return Math.min(granted, furthest(firstEpoch - 1, status) + 1);
  }

  public static Optional<Long> firstUnbegun(ClusterStatus.Node node) {
    return Optional.ofNullable(node.position()).map(Position::firstUnbegunEpoch);
  }

  /** How many epochs the furthest monitor has yet to go before a version starts. */
  public static long epochsUntil(long start, long firstEpoch, ClusterStatus status) {
    return Math.max(0, start - furthest(firstEpoch, status));
  }

  private static long furthest(long firstEpoch, ClusterStatus status) {
    return status.nodes().stream()
        .map(ClusterStatus.Node::progressedThrough)
        .filter(Objects::nonNull)
        .reduce(firstEpoch, Math::max);
  }
}
