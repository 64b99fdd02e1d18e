package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import obligo.monitor.time.FlushPolicy;
import org.jspecify.annotations.Nullable;

/**
 * Gives each sliced group a {@link Scout} for as long as the same nodes hold it in one place, or
 * set its pace from far behind.
 */
final class Scouts {
  /** Where a group was at the last review, and who held it there. */
  private static final class Standing {
    long next = -1;
    BitSet absent = new BitSet();

    /** It is kept once it has ended, since another would find no more. */
    @Nullable Scout scout;

    /** The scout before that, which watches the present until its successor has got there. */
    @Nullable Scout elder;

    /** Where the group was when its scout began, and when. */
    long scoutedFrom;

    long scoutedAtMs;
  }

  /** On a healthy cluster, every group moves on between two reviews. */
  private static final int REVIEW_EVERY_EPOCHS = 8;

  /** A new scout knows what slow nodes have said since the last, but reads all their lag again. */
  private static final int RENEW_EVERY_EPOCHS = 128;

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
            || standing.scoutedFrom != requireNonNull(group.slices()).next()
            || !standing.scout.absent.equals(nodesThatOwe(group, standing.scoutedFrom)));
  }

  /** The group has turned to a later slice. Journals keep no earlier one for its scout. */
  void recallIfOvertaken(InstanceGroup group, InstanceEvaluator evaluator) {
    Scout scout = liveScoutOf(group);
    if (scout != null && scout.askedAnchor() < group.askedAnchor()) {
      recall(requireNonNull(byGroup.get(group)), evaluator);
    }
  }

  /** Whether a group's scouts have ended, or have reached the present. */
  boolean haveReadThePastFor(InstanceGroup group, InstanceEvaluator evaluator) {
    Standing standing = byGroup.get(group);
    return standing != null && standing.scout != null && !isReadingThePast(standing.scout);
  }

  InstanceGroup frontOf(InstanceGroup group) {
    Scout scout = liveScoutOf(group);
    return scout == null ? group : frontOf(scout);
  }

  Stream<InstanceGroup> withItsScouts(InstanceGroup group) {
    Standing standing = byGroup.get(group);
    Stream<Scout> scouts =
        standing == null
            ? Stream.of()
            : Stream.concat(Stream.ofNullable(standing.scout), Stream.ofNullable(standing.elder));
    return Stream.concat(
        Stream.of(group), scouts.filter(each -> each.isLive).flatMap(this::withItsScouts));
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
    boolean standsStill = next == standing.next && absent.equals(standing.absent);
    standing.next = next;
    standing.absent = absent;
    Scout scout = standing.scout;
    if (scout != null
        && (standing.scoutedFrom != next || !scout.absent.equals(absent))
        && !mayGoOn(scout, standsStill || isOld(standing))) {
      if (scout.isLive && scout.absent.stream().allMatch(laggingNodes::contains)) {
        recallElder(standing, evaluator);
        standing.elder = scout;
        standing.scout = null;
      } else {
        recall(standing, evaluator);
      }
    }
    BitSet passedOver = standsStill ? absent : nodesThatSetThePace(group, next);
    if (standing.scout == null && !passedOver.isEmpty()) {
      standing.scout = new Scout(group, passedOver, evaluator);
      standing.scoutedFrom = next;
      standing.scoutedAtMs = policy.nowMs();
      evaluator.openScout(standing.scout);
    }
    if (standing.scout == null || !isReadingThePast(standing.scout)) {
      recallElder(standing, evaluator);
    }
  }

  /**
   * Whether a scout is kept though its group has moved. It must be left to reach its goal, or one
   * after another would read the same epochs and never get there.
   */
  private boolean mayGoOn(Scout scout, boolean isDueForRenewal) {
    return scout.absent.stream().allMatch(laggingNodes::contains)
        && (!isDueForRenewal || isReadingThePast(scout));
  }

  private boolean isReadingThePast(Scout scout) {
    Standing standing = byGroup.get(scout);
    if (standing == null || requireNonNull(scout.slices()).next() == FOREVER) {
      return false;
    }
    return standing.scout == null ? !scout.hasReachedItsGoal() : isReadingThePast(standing.scout);
  }

  private boolean isOld(Standing standing) {
    return policy.nowMs() - standing.scoutedAtMs >= (long) RENEW_EVERY_EPOCHS * policy.epochMs();
  }

  /** Those that are far behind, and have little more than the group has read. */
  private BitSet nodesThatSetThePace(InstanceGroup group, long next) {
    var nodes = new BitSet();
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      if (!each.isReleased && !each.obligation.isPassedOver && next != FOREVER) {
        each.obligation.nodes().stream()
            .filter(node -> laggingNodes.watermarkOf(node) < next + REVIEW_EVERY_EPOCHS)
            .forEach(nodes::set);
      }
    }
    return nodes;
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

  private static void recallElder(Standing standing, InstanceEvaluator evaluator) {
    if (standing.elder != null) {
      evaluator.close(standing.elder);
      standing.elder = null;
    }
  }

  private static void recall(Standing standing, InstanceEvaluator evaluator) {
    recallElder(standing, evaluator);
    if (standing.scout != null) {
      evaluator.close(standing.scout);
      standing.scout = null;
    }
  }
}
