package obligo.monitor.router;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntFunction;
import obligo.engine.heap.HeapShare;
import obligo.monitor.Budget;
import obligo.monitor.plan.NodeSet;

/**
 * Bounds what one router spends on late obligations, which come all at once after a fault. Those
 * that must be copied for many nodes wait here, deferred, until the heap has room for the copies.
 */
final class CatchUpRoom {
  // About what each takes of the heap, with its share of the tables.
  private static final int BYTES_A_COPY = 150;
  private static final int BYTES_A_KEPT_KEY = 64;

  private static final int LEAST_COPIES = 2_000;

  /** Between two reviews, copies that could be avoided may take this part of one step's work. */
  private static final int SPARE_PART_OF_A_STEP = 16;

  /** They may last for long, so together they may take only this part of the room for copies. */
  private static final int SPARE_PART_OF_THE_ROOM = 8;

  private record Queued(RoutedObligation routed, NodeSet nodes) {}

  private record Spared(RoutedObligation routed, int copies) {}

  private final List<NodeLink> begun;
  private final IntFunction<NodeLink> links;
  private final long copiesAStep;
  private final long mostCopies;
  private final long mostKeptKeys;
  private final Queue<Queued> queue = new ArrayDeque<>();
  private final List<Spared> spared = new ArrayList<>();
  private long copies;
  private long spareWork;
  private long spareCopies;
  private long keptKeys;

  /** {@code routers} share the hub's heap. {@code begun} lists the links that exist so far. */
  CatchUpRoom(Budget budget, int routers, List<NodeLink> begun, IntFunction<NodeLink> links) {
    this.begun = begun;
    this.links = links;
    copiesAStep = budget.routingAStep();
    long copiesBytes = HeapShare.ROUTED_OBLIGATIONS.of(budget.heapBytes()) / routers;
    mostCopies = Math.max(LEAST_COPIES, copiesBytes / BYTES_A_COPY);
    mostKeptKeys = budget.bytesFor(HeapShare.PAST_KEYS) / BYTES_A_KEPT_KEY / routers;
    spareWork = copiesAStep / SPARE_PART_OF_A_STEP;
  }

  /** Whether so many copies are still too few to be worth avoiding. If so, they count. */
  boolean takeSpareCopies(RoutedObligation routed, int count) {
    boolean areFew =
        count <= spareWork && spareCopies + count <= mostCopies / SPARE_PART_OF_THE_ROOM;
    if (areFew) {
      spareWork -= count;
      spareCopies += count;
      spared.add(new Spared(routed, count));
    }
    return areFew;
  }

  /** Whether so many copies may be made now. If so, they count. */
  boolean takeRoomForCopies(int count) {
    boolean hasRoom = queue.isEmpty() && copies + count <= mostCopies;
    copies += hasRoom ? count : 0;
    return hasRoom;
  }

  /** Asks these nodes about an obligation once there is room. */
  void forwardInTurn(RoutedObligation routed, NodeSet nodes) {
    routed.countDeferred(1);
    queue.add(new Queued(routed, nodes));
  }

  /** Forwards a step's worth of what there is room for. Returns whether there was any. */
  boolean step() {
    return forwardUpTo(Math.min(mostCopies, copies + copiesAStep));
  }

  /**
   * Counts the copies anew, and forwards a few even without room, since those that fill it may last
   * for ever. Returns whether it did.
   */
  boolean review() {
    spareWork = copiesAStep / SPARE_PART_OF_A_STEP;
    spared.removeIf(each -> each.routed.asked.isOver());
    spareCopies = spared.stream().mapToLong(Spared::copies).sum();
    copies = 0;
    for (NodeLink link : begun) {
      if (!queue.isEmpty()) {
        link.asker().sweep();
      }
      copies += link.asker().size();
    }
    return forwardUpTo(copies + 1 + spareWork);
  }

  /** Counts a key that a search keeps for later obligations, unless it does not fit. */
  boolean takeRoomForAKey() {
    boolean hasRoom = keptKeys < mostKeptKeys;
    keptKeys += hasRoom ? 1 : 0;
    return hasRoom;
  }

  void freeKeys(int count) {
    keptKeys -= count;
  }

  private boolean forwardUpTo(long most) {
    int before = queue.size();
    while (!queue.isEmpty() && copies < most) {
      Queued next = queue.remove();
      for (int i = 0; i < next.nodes.size() && !next.routed.asked.isOver(); i++) {
        links.apply(next.nodes.get(i)).forwardLate(next.routed);
        copies++;
      }
      next.routed.countDeferred(-1);
    }
    return queue.size() < before;
  }
}
