package obligo.node.report;

import java.util.Objects;
import obligo.language.LookBacks;

/** How long a change of rules waits for the version before it, which may look far back. */
public final class LateStart {

  public static final long LONG_WAIT_EPOCHS = LookBacks.LONG_WAIT_EPOCHS;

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
