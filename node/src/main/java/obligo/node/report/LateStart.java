package obligo.node.report;

import java.util.Objects;

/** How long a change of rules waits for the version before it, which may look far back. */
public final class LateStart {
  /** A minute, at the usual pace. */
  public static final long LONG_WAIT_EPOCHS = 600;

  private LateStart() {}

  /** How many epochs the furthest monitor has yet to go before a version starts. */
  public static long epochsUntil(long start, long firstEpoch, ClusterStatus status) {
    long furthest =
        status.nodes().stream()
            .map(ClusterStatus.Node::progressedThrough)
            .filter(Objects::nonNull)
            .reduce(firstEpoch, Math::max);
    return Math.max(0, start - furthest);
  }
}
