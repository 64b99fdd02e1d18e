package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import obligo.monitor.time.FlushPolicy;
import org.jspecify.annotations.Nullable;

/** Gives each sliced group a {@link Scout} for as long as the same nodes hold it in one place. */
final class Scouts {
  /** Where a group was at the last review, and who held it there. */
  private static final class Standing {
    long next = -1;
    BitSet absent = new BitSet();

    /** It is kept once it has ended, since another would find no more. */
    @Nullable Scout scout;
  }

  /** On a healthy cluster, every group moves on between two reviews. */
  private static final int REVIEW_EVERY_EPOCHS = 8;

  private final LaggingNodes laggingNodes;
  private final FlushPolicy policy;
  private final Map<InstanceGroup, Standing> byGroup = new LinkedHashMap<>();
  private long reviewAtMs = Long.MIN_VALUE;

  Scouts(LaggingNodes laggingNodes, FlushPolicy policy) {
    this.laggingNodes = laggingNodes;
    this.policy = policy;
  }

  /** The group is live, and reads in slices. */
  void watch(InstanceGroup group) {
    byGroup.put(group, new Standing());
  }

  /** The group has been closed. */
  void forget(InstanceGroup group, InstanceEvaluator evaluator) {
    Standing standing = byGroup.remove(group);
    if (standing != null) {
      recall(standing, evaluator);
    }
  }

  /**
   * Whether a group must stay in memory for a scout, though it waits for absent nodes. One that has
   * ended says nothing of a node that has come back since, even before the next review.
   */
  boolean mayYetDecide(InstanceGroup group) {
    Standing standing = byGroup.get(group);
    return group.mayBeScouted()
        && (standing == null
            || standing.scout == null
            || standing.scout.isLive
            || standing.next != requireNonNull(group.slices()).next()
            || !standing.absent.equals(nodesThatOwe(group, standing.next)));
  }

  InstanceGroup frontOf(InstanceGroup group) {
    Scout scout = liveScoutOf(group);
    return scout == null ? group : frontOf(scout);
  }

  Stream<InstanceGroup> withItsScouts(InstanceGroup group) {
    return Stream.iterate(group, each -> each != null, this::liveScoutOf);
  }

  void review(InstanceEvaluator evaluator) {
    if (byGroup.isEmpty() || policy.nowMs() < reviewAtMs) {
      return;
    }
    reviewAtMs = policy.nowMs() + (long) REVIEW_EVERY_EPOCHS * policy.epochMs();
    for (InstanceGroup group : List.copyOf(byGroup.keySet())) {
      Standing standing = byGroup.get(group);
      if (standing != null && group.mayBeScouted()) {
        review(group, standing, evaluator);
      }
    }
  }

  private void review(InstanceGroup group, Standing standing, InstanceEvaluator evaluator) {
    long next = requireNonNull(group.slices()).next();
    BitSet absent = nodesThatOwe(group, next);
    if (next != standing.next || !absent.equals(standing.absent)) {
      standing.next = next;
      standing.absent = absent;
      recall(standing, evaluator);
    } else if (standing.scout == null && !absent.isEmpty()) {
      standing.scout = new Scout(group, absent, evaluator);
      evaluator.openScout(standing.scout);
    }
  }

  /** Those that are reading their journals are not absent, unless they are far behind. */
  private BitSet nodesThatOwe(InstanceGroup group, long epoch) {
    var nodes = new BitSet();
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      OwnedObligation asked = each.obligation;
      if (!each.isReleased && !asked.isPassedOver && asked.through() < epoch) {
        asked.nodes().stream()
            .filter(node -> asked.through(node) < epoch)
            .filter(node -> !asked.isDeferred() || laggingNodes.contains(node))
            .forEach(nodes::set);
      }
    }
    return nodes;
  }

  private @Nullable Scout liveScoutOf(InstanceGroup group) {
    Standing standing = byGroup.get(group);
    Scout scout = standing == null ? null : standing.scout;
    return scout != null && scout.isLive ? scout : null;
  }

  private static void recall(Standing standing, InstanceEvaluator evaluator) {
    if (standing.scout != null) {
      evaluator.close(standing.scout);
      standing.scout = null;
    }
  }
}
