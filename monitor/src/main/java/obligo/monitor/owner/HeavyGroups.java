package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.plan.Plans;

/**
 * Keeps the matches of a hub's own instances within their room. A group that does not fit drops its
 * obligations, and asks again later: the journals keep what it reads for as long as it is open. The
 * group with the oldest open instance goes first. Once it has decided what it can, it is no longer
 * that group, so all get their turn. One that waits for a lagging node would stay the oldest, so it
 * goes to the end of the queue. One that is too large by itself goes on with a {@link
 * SlicedWindow}.
 */
final class HeavyGroups {
  /**
   * A group had been judged by all that the other nodes had, when a lagging node was at this
   * watermark and the hub at this next epoch. The time orders the queue while no epoch is declared.
   */
  record HeldUp(int node, long watermark, long epoch, long atMs) {}

  /** A group's past takes a while to arrive, and only then is it known whether another fits. */
  private static final int REOPEN_EVERY_MS = 500;

  /** A lagging node may be there, with a clock that is behind, and gets so long to answer. */
  private static final int SHORTEST_TURN_MS = 2_000;

  /**
   * One block's matches may take this part of the room. Their arrays can all double at once, and
   * judging the block copies them.
   */
  private static final int BLOCKS_IN_THE_ROOM = 4;

  /**
   * A slice takes this part, since a rule has up to three blocks open, and each may have a scout.
   */
  private static final int SLICES_IN_THE_ROOM = 8;

  private static final Comparator<GlobalInstances> OLDEST_FIRST =
      Comparator.comparingLong(HeavyGroups::waitsSince)
          .thenComparingLong(group -> group.heldUp == null ? Long.MIN_VALUE : group.heldUp.atMs)
          .thenComparingInt(group -> group.number);

  private final Plans plans;
  private final InstanceEvaluator evaluator;
  private final Collection<GlobalInstances> all;
  private final Set<GlobalInstances> putAside = new LinkedHashSet<>();
  private final Set<GlobalInstances> sliced = new LinkedHashSet<>();
  private long reopenAtMs;
  private long nextEpochAtLastReopening;

  /** {@code all} is a view of the hub's groups. */
  HeavyGroups(Plans plans, InstanceEvaluator evaluator, Collection<GlobalInstances> all) {
    this.plans = plans;
    this.evaluator = evaluator;
    this.all = all;
  }

  /** Puts groups aside while their matches take more than this, and lets the oldest come back. */
  void fitIn(long roomBytes, long nowMs) {
    sliced.removeIf(group -> group.open == 0);
    if (evaluator.matchBytes() > roomBytes / BLOCKS_IN_THE_ROOM) {
      sliceLargeGroups(roomBytes);
    }
    if (heldBytes() > roomBytes) {
      shed(roomBytes / 8 * 7);
    }
    for (GlobalInstances group : putAside) {
      // One that is abandoned asks for nothing, so it need not wait for room in order to end.
      if (!group.isLive && group.isAbandoned(0, plans)) {
        evaluator.open(group);
      }
    }
    // The spill store may have opened one meanwhile. Opened twice, it would count each event twice.
    putAside.removeIf(group -> group.isLive || group.open == 0);
    if (!putAside.isEmpty() && nowMs >= reopenAtMs) {
      reopenAtMs = nowMs + REOPEN_EVERY_MS;
      all.forEach(group -> noteIfHeldUp(group, nowMs));
      nextEpochAtLastReopening = putAside.iterator().next().pending.next();
      GlobalInstances oldest = Collections.min(putAside, OLDEST_FIRST);
      if (bytesOfThoseOlderThan(oldest) <= roomBytes / 2) {
        putAside.remove(oldest);
        oldest.keepsItsTurnUntilMs = nowMs + SHORTEST_TURN_MS;
        evaluator.open(oldest);
      }
    }
  }

  /** What the groups that read in slices keep of the earlier ones. */
  long historyBytes() {
    return sliced.stream()
        .flatMap(evaluator::withItsScouts)
        .mapToLong(InstanceGroup::historyBytes)
        .sum();
  }

  /** Adds the open instances of the groups that are aside or sliced to their rules' counts. */
  void countWaits(Map<String, Long> byRule) {
    Stream.concat(putAside.stream(), sliced.stream())
        .distinct()
        .forEach(group -> group.countWaits(-1, FOREVER, byRule));
  }

  private void noteIfHeldUp(GlobalInstances group, long nowMs) {
    LaggingNodes lagging = evaluator.laggingNodes();
    OptionalInt awaited = lagging.slowestThatOwes(group);
    if (group.heldUp != null
        && (group.isLive ? awaited.isEmpty() : regainsItsPlace(group, group.heldUp))) {
      group.heldUp = null;
    }
    if (awaited.isPresent()
        && nowMs >= group.keepsItsTurnUntilMs
        && evaluator.hasReadAllButLaggingNodes(group)) {
      int node = awaited.getAsInt();
      group.heldUp = new HeldUp(node, lagging.watermarkOf(node), group.pending.next(), nowMs);
      lagging.want(node, lagging.limitOf(node) + 1);
    }
  }

  /**
   * A group that is aside regains its place once its node has caught up. A node that has only moved
   * is enough while no epoch is declared, since the groups before it in the queue may then never
   * end.
   */
  private boolean regainsItsPlace(GlobalInstances group, HeldUp heldUp) {
    LaggingNodes lagging = evaluator.laggingNodes();
    return !lagging.contains(heldUp.node)
        || (lagging.watermarkOf(heldUp.node) > heldUp.watermark
            && group.pending.next() == nextEpochAtLastReopening);
  }

  private void sliceLargeGroups(long roomBytes) {
    for (GlobalInstances group : all) {
      if (group.slices() == null && group.matchBytes() > roomBytes / BLOCKS_IN_THE_ROOM) {
        evaluator.close(group);
        group.readInSlices(() -> roomBytes / SLICES_IN_THE_ROOM, plans.pastEpochs());
        sliced.add(group);
        evaluator.open(group);
      }
    }
  }

  private long heldBytes() {
    return evaluator.matchBytes() + historyBytes();
  }

  private long bytesOf(GlobalInstances group) {
    return evaluator
        .withItsScouts(group)
        .mapToLong(each -> each.matchBytes() + each.historyBytes())
        .sum();
  }

  /**
   * A group with no open instance comes last, however far it looks back. It cannot move until
   * another epoch is declared, and the log may have no room for that before the others are judged.
   */
  private static long waitsSince(GlobalInstances group) {
    EpochSet open = group.openEpochs();
    long lostItsTurnAt =
        Math.max(group.lostItsTurnAt, group.heldUp == null ? 0 : group.heldUp.epoch);
    return open.isEmpty()
        ? FOREVER
        : Math.max(Math.max(open.start(0), group.firstRead()), lostItsTurnAt);
  }

  /** Light groups all stay, so that cheap rules are on time. */
  private void shed(long mostBytes) {
    List<GlobalInstances> live = all.stream().filter(group -> group.isLive).toList();
    long average = live.stream().mapToLong(this::bytesOf).sum() / (live.size() + 1);
    List<GlobalInstances> heavy =
        live.stream()
            .filter(group -> bytesOf(group) > average / 4)
            .sorted(OLDEST_FIRST.reversed())
            .toList();
    for (GlobalInstances group : heavy) {
      if (heldBytes() <= mostBytes) {
        return;
      }
      if (bytesOf(group) > mostBytes || group.equals(heavy.getLast())) {
        // Not even slices make it fit. If it kept its place, no younger one would have a turn
        // again.
        group.lostItsTurnAt = group.pending.next();
      }
      evaluator.close(group);
      putAside.add(group);
      SlicedWindow slices = group.slices();
      if (slices != null) {
        slices.startAgain();
      }
    }
  }

  private long bytesOfThoseOlderThan(GlobalInstances group) {
    long older =
        all.stream()
            .filter(each -> OLDEST_FIRST.compare(each, group) < 0)
            .mapToLong(this::bytesOf)
            .sum();
    // Groups that share an obligation have each counted it.
    return Math.min(older, heldBytes());
  }
}
