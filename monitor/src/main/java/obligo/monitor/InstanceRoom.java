package obligo.monitor;

import java.util.function.LongSupplier;
import obligo.engine.heap.HeapShare;
import obligo.monitor.owner.EndlessGroups;
import obligo.monitor.owner.EventOwner;
import obligo.monitor.owner.InstanceEvaluator;
import obligo.monitor.protocol.Crowding;
import obligo.verdicts.pending.PendingInstances;

/**
 * Holds a node's open instances to their share of the heap. They are opened only while there is
 * room. If they then grow, or another monitor comes to the process, the newest leave memory again.
 */
final class InstanceRoom {
  /** They may outgrow their room by this part before any must leave. */
  private static final int SLACK_PART = 8;

  /** Their pending set is compacted once that can free this part of its share. */
  private static final int COMPACTED_PART = 2;

  /** Groups with no deadline begin to leave once the room has been full for so long. */
  private static final int STUCK_MS = 2_000;

  /** Their turns may have half the room, or only this part if others want it. */
  private static final int TURNS_PART = 8;

  /** If this part of them ends in that time, the rest is better waited for. It takes a minute. */
  private static final int DRAINING_PART = 30;

  /** A settler that is reading its journal is waited for only so long, since it may have died. */
  private static final int LONGEST_DEFERRAL_MS = 30_000;

  private final Budget budget;
  private final InstanceEvaluator evaluator;
  private final LongSupplier stateBytes;
  private final RoomAtPeers atPeers = new RoomAtPeers();
  private long spilledBytes;
  private long borrowedBytes;
  private long clearAtMs = Long.MAX_VALUE;
  private long stuckSinceMs = Long.MAX_VALUE;
  private long openWhenTimed;
  private boolean clearingHelped;
  private boolean endlessAreWaiting;

  /** Some have had to leave. None is opened until a quarter is free, or they would only swap. */
  private boolean hasEvicted;

  InstanceRoom(Budget budget, InstanceEvaluator evaluator, LongSupplier stateBytes) {
    this.budget = budget;
    this.evaluator = evaluator;
    this.stateBytes = stateBytes;
  }

  /** What the evaluator's groups may take. */
  long limitBytes() {
    return budget.instanceBytes(stateBytes.getAsLong());
  }

  /**
   * What they take, with what the pending set and the spill store have borrowed beyond their share.
   */
  long heldBytes() {
    return evaluator.bytes() + borrowedBytes;
  }

  /** For instances that are declared already. Only their verdicts can shrink the pending set. */
  boolean hasRoomToOpen() {
    return !hasEvicted && evaluator.bytes() < limitBytes();
  }

  boolean hasRoomToDeclare(PendingInstances pending) {
    weigh(pending);
    return !hasEvicted && heldBytes() < limitBytes();
  }

  /** Whether the pending set has borrowed half of the room. */
  boolean isHalfBorrowed(PendingInstances pending) {
    weigh(pending);
    return borrowedBytes > limitBytes() / 2;
  }

  /** Whether ingest should stop. */
  boolean isFull() {
    return endlessAreWaiting || isNearlyUsed();
  }

  boolean hasRoomForATurn(EndlessGroups endless) {
    long limit = Math.min(limitBytes(), atPeers.bytes());
    long most = heldBytes() < limit / 4 * 3 ? limit / 2 : limit / TURNS_PART;
    return hasRoomToOpen() && endless.turnBytes() < most && endless.nextFitsIn(limitBytes());
  }

  /** Makes room if there is too little, and tells the process's other monitors what is held. */
  void enforce(EventOwner owner, PendingInstances pending, Crowding atAPeer, long nowMs) {
    evaluator.lendToSubformulas(budget.subformulaBytes());
    spilledBytes = owner.spilledBytes();
    weigh(pending);
    if (isNearlyUsed()) {
      evaluator.makeRoom();
    }
    long limit = limitBytes();
    atPeers.follow(atAPeer, heldBytes(), nowMs);
    rotate(owner, pending.openInstances(), Math.min(limit, atPeers.bytes()), nowMs);
    if (evaluator.bytes() > limit + limit / SLACK_PART) {
      hasEvicted |= owner.evictDownTo(limit);
    }
    hasEvicted &= evaluator.bytes() > limit / 4 * 3 && owner.hasGroupsInMemory();
    budget.charge(HeapShare.INSTANCES, heldBytes());
  }

  private boolean isNearlyUsed() {
    return hasEvicted || heldBytes() > budget.ingestLimitBytes(stateBytes.getAsLong());
  }

  /** While groups with no deadline take turns, the newest of them may keep a quarter. */
  private void rotate(EventOwner owner, long open, long limit, long nowMs) {
    EndlessGroups endless = owner.endless();
    endless.endTurns(nowMs);
    boolean isUsedUp = hasEvicted || heldBytes() >= limit;
    if (!isUsedUp && !endless.areWaiting()) {
      clearAtMs = Long.MAX_VALUE;
      stuckSinceMs = Long.MAX_VALUE;
    } else if (nowMs >= clearAtMs || (isUsedUp && endless.areWaiting() && clearingHelped)) {
      long keptBytes = endless.turnBytes() + limit / 4 - borrowedBytes;
      endless.makeRoom(keptBytes);
      boolean isStuck = areDisplaced(owner) && isStuck(open);
      stuckSinceMs = isStuck ? Math.min(stuckSinceMs, nowMs) : Long.MAX_VALUE;
      if (isStuck && !awaitsASettler(nowMs)) {
        // They would hold up all rules until they end.
        endless.includeDistant();
        endless.makeRoom(keptBytes);
      }
      clearingHelped = !hasEvicted && heldBytes() < limit;
      clearAtMs = nowMs + STUCK_MS;
      openWhenTimed = open;
    } else if (clearAtMs == Long.MAX_VALUE) {
      clearAtMs = nowMs + STUCK_MS;
      openWhenTimed = open;
    }
    endlessAreWaiting = endless.areWaiting();
  }

  /** Whether some are out of memory that fitted before, in another process or in this one. */
  private boolean areDisplaced(EventOwner owner) {
    return owner.hasInheritedUnopened() || (hasEvicted && owner.hasOldUnopened());
  }

  /**
   * Whether its own room is full of instances that do not end. It is also full while a backlog
   * flows through it, which turns would slow down many times over.
   */
  private boolean isStuck(long open) {
    return (hasEvicted || heldBytes() >= limitBytes())
        && (openWhenTimed - open) * DRAINING_PART < openWhenTimed;
  }

  /** Whether answers that are being read from a journal may soon end them. */
  private boolean awaitsASettler(long nowMs) {
    return evaluator.deferredObligations() > 0 && nowMs - stuckSinceMs < LONGEST_DEFERRAL_MS;
  }

  private void weigh(PendingInstances pending) {
    long share = budget.bytesFor(HeapShare.SPILLED_INSTANCES);
    if (Math.max(evaluator.bytes(), limitBytes() / 2) + pending.bytes() + spilledBytes - share
        > limitBytes()) {
      pending.compactIfOver(Math.max(share, pending.bytes()) / COMPACTED_PART);
    }
    borrowedBytes = Math.max(0, pending.bytes() + spilledBytes - share);
  }
}
