package obligo.monitor;

import java.util.function.LongSupplier;
import obligo.engine.heap.HeapShare;
import obligo.monitor.owner.EventOwner;
import obligo.monitor.owner.InstanceEvaluator;
import obligo.monitor.owner.LastingGroups;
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

  /** While groups take turns, it is compacted once it has borrowed this part of the room. */
  private static final int COMPACTED_FROM_PART = 8;

  /** Ingest stops once those that wait for a turn have borrowed this part. */
  private static final int WAITING_PART = 3;

  /** However much is borrowed, groups may have this part before any take turns. */
  private static final int UNBORROWED_PART = 4;

  private static final int CLEAR_EVERY_MS = 100;

  private final Budget budget;
  private final InstanceEvaluator evaluator;
  private final LongSupplier stateBytes;
  private final RoomAtPeers atPeers = new RoomAtPeers();
  private long spilledBytes;
  private long borrowedBytes;
  private long clearAtMs = Long.MIN_VALUE;
  private boolean isClearing;
  private boolean someWaitForATurn;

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

  /** Whether so many wait for a turn that ingest should stop, for the few bytes that each keeps. */
  boolean areTooManyWaiting() {
    return someWaitForATurn && borrowedBytes > limitBytes() / WAITING_PART;
  }

  /**
   * Makes room if there is too little, and tells the process's other monitors what is held. Returns
   * whether it has work left.
   */
  boolean enforce(EventOwner owner, PendingInstances pending, Crowding atAPeer, long nowMs) {
    evaluator.lendToSubformulas(budget.subformulaBytes());
    spilledBytes = owner.spilledBytes();
    weigh(pending);
    if (isNearlyUsed()) {
      evaluator.makeRoom();
    }
    long limit = limitBytes();
    boolean isLeft = rotate(owner.lasting(), atAPeer, nowMs);
    if (evaluator.bytes() > limit + limit / SLACK_PART) {
      hasEvicted |= owner.evictDownTo(limit);
    }
    hasEvicted &= evaluator.bytes() > limit / 4 * 3 && owner.hasGroupsInMemory();
    budget.charge(HeapShare.INSTANCES, heldBytes());
    return isLeft;
  }

  boolean isNearlyUsed() {
    return hasEvicted || heldBytes() > budget.ingestLimitBytes(stateBytes.getAsLong());
  }

  /** Groups that last begin to take turns where ingest would otherwise have to stop. */
  private boolean rotate(LastingGroups lasting, Crowding atAPeer, long nowMs) {
    boolean isLeft = lasting.endTurns(limitOfTurns(), nowMs);
    atPeers.follow(atAPeer, lasting::fillPeers, evaluator.bytes(), nowMs);
    long limit = limitOfTurns();
    if (isClearing || ((hasEvicted || evaluator.bytes() >= limit) && nowMs >= clearAtMs)) {
      isClearing = lasting.makeRoom(limit);
      clearAtMs = hasEvicted || evaluator.bytes() >= limit ? nowMs + CLEAR_EVERY_MS : nowMs;
    }
    someWaitForATurn = lasting.areWaiting();
    return isLeft || isClearing;
  }

  private long limitOfTurns() {
    long own = budget.ingestLimitBytes(stateBytes.getAsLong());
    return Math.min(atPeers.bytes(), Math.max(own / UNBORROWED_PART, own - borrowedBytes));
  }

  private void weigh(PendingInstances pending) {
    long share = budget.bytesFor(HeapShare.SPILLED_INSTANCES);
    long beyond = pending.bytes() + spilledBytes - share;
    if (Math.max(evaluator.bytes(), limitBytes() / 2) + beyond > limitBytes()
        || (someWaitForATurn && beyond > limitBytes() / COMPACTED_FROM_PART)) {
      pending.compactIfOver(Math.max(share, pending.bytes()) / COMPACTED_PART);
    }
    borrowedBytes = Math.max(0, pending.bytes() + spilledBytes - share);
  }
}
