package obligo.monitor.owner;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;

/**
 * The groups whose open instances all have no deadline. No epoch need ever end them, so if they
 * filled an owner's room they would hold up its other rules for good. Instead they leave memory,
 * and come back in turns. Each turn asks about what has happened since the last, if their {@link
 * KeptResiduals} have found room, and otherwise since they began.
 *
 * <p>Groups with distant deadlines join them if a successor has no room for all that is open.
 */
public final class EndlessGroups {
  /** {@code messages} changes whenever the group has to ask again. */
  private record Turn(
      TriggerInstances group,
      long sinceMs,
      long bytes,
      long messages,
      long firstRead,
      int prolonged) {
    Turn(TriggerInstances group, long sinceMs, long bytes, long messages, int prolonged) {
      this(group, sinceMs, bytes, messages, group.firstRead(), prolonged);
    }
  }

  /**
   * Many round trips. Silence decides nothing for such a group, so no watermark is due that would
   * say when it has been answered.
   */
  private static final int TURN_MS = 10_000;

  /**
   * News that comes later than this prolongs a turn whose work would be lost, but only so many
   * times.
   */
  private static final int FIRST_ANSWERS_MS = 2_000;

  private static final int MOST_PROLONGED = 12;

  /** Room that is freed within so many epochs is better waited for. */
  private static final int DISTANT_EPOCHS = 600;

  private final EventOwner owner;
  private final InstanceEvaluator evaluator;

  /** By epoch, the entries that wait for a turn. */
  private final NavigableMap<Long, BitSet> waiting = new TreeMap<>();

  private final Queue<Turn> turns = new ArrayDeque<>();
  private long turnBytes;

  /** Those that have lasted longer than news alone can make them. Their settler may be dead. */
  private int overdueTurns;

  /** What the next is guessed to take: as much as the last that left. */
  private long guessedBytes;

  private long halveGuessAtMs;
  private boolean includesDistant;

  // The turns go round the waiting entries, and have come this far.
  private long nextEpoch;
  private int nextEntry;

  /** A round ends here, or a stream of new entries would keep the old ones waiting. */
  private long lastEpoch = -1;

  EndlessGroups(EventOwner owner, InstanceEvaluator evaluator) {
    this.owner = owner;
    this.evaluator = evaluator;
  }

  /** Whether any are out of memory. */
  public boolean areWaiting() {
    return !waiting.isEmpty();
  }

  /** How many are in memory. It visits every group that may be one. */
  public long countInMemory() {
    return owner.loadedEpochsWithNoDeadline().stream()
        .flatMap(loadedEpoch -> loadedEpoch.all().stream())
        .filter(TriggerInstances::isEndless)
        .count();
  }

  /** What those that are having a turn took when it began. */
  public long turnBytes() {
    return turnBytes;
  }

  /**
   * Whether another is likely to fit beside the groups in memory. If it did not, it would have
   * those evicted, since it is older, and they might never be judged.
   */
  public boolean nextFitsIn(long bytes) {
    return !owner.hasGroupsInMemory() || evaluator.bytes() + guessedBytes <= bytes;
  }

  /** Has groups whose deadlines are all distant take turns as well, until none waits. */
  public void includeDistant() {
    includesDistant = true;
  }

  /** Takes out the oldest that are not having a turn, until all groups take only so much. */
  public void makeRoom(long bytes) {
    for (EventOwner.LoadedEpoch loadedEpoch :
        includesDistant ? owner.loadedEpochs() : owner.loadedEpochsWithNoDeadline()) {
      for (TriggerInstances group : loadedEpoch.all()) {
        if (evaluator.bytes() <= bytes) {
          return;
        }
        if (!group.hasTurn && takesTurns(group) && !isBeingJudged(group)) {
          takeOut(group);
        }
      }
    }
  }

  /** Takes out those whose turn is over. Once none waits, the others may stay. */
  public void endTurns(long nowMs) {
    includesDistant &= areWaiting();
    reviewGuess(nowMs);
    while (!turns.isEmpty() && isOver(turns.element(), nowMs)) {
      Turn turn = turns.remove();
      TriggerInstances group = turn.group;
      boolean isEndless = group.isLive && takesTurns(group);
      if (isEndless && needsMoreTime(turn)) {
        overdueTurns += turn.prolonged == MOST_PROLONGED ? 1 : 0;
        turns.add(new Turn(group, nowMs, turn.bytes, messagesOf(group), turn.prolonged + 1));
        continue;
      }
      overdueTurns -= turn.prolonged > MOST_PROLONGED ? 1 : 0;
      group.hasTurn = false;
      turnBytes -= turn.bytes;
      if (isEndless && areWaiting()) {
        takeOut(group);
      }
    }
  }

  /** Gives the next group its turn. Returns its work, or 0 if none waits. */
  public long beginTurn(long nowMs) {
    if (!areWaiting()) {
      return 0;
    }
    Map.Entry<Long, BitSet> next = waiting.ceilingEntry(nextEpoch);
    if (next == null || next.getKey() > lastEpoch) {
      nextEpoch = 0;
      nextEntry = 0;
      lastEpoch = waiting.lastKey();
      return 1;
    }
    long epoch = next.getKey();
    int entry = next.getValue().nextSetBit(epoch == nextEpoch ? nextEntry : 0);
    nextEpoch = entry < 0 ? epoch + 1 : epoch;
    nextEntry = entry + 1;
    if (entry < 0) {
      return 1;
    }
    next.getValue().clear(entry);
    if (next.getValue().isEmpty()) {
      waiting.remove(epoch);
    }
    long before = evaluator.bytes();
    return owner.openAgain(
        epoch,
        entry,
        group -> {
          long bytes = evaluator.bytes() - before;
          group.hasTurn = true;
          turnBytes += bytes;
          turns.add(new Turn(group, nowMs, bytes, messagesOf(group), 0));
        });
  }

  /** Has these entries wait for their first turn. {@code endEntry} is left out. */
  void add(long epoch, int firstEntry, int endEntry) {
    waiting.computeIfAbsent(epoch, _ -> new BitSet()).set(firstEntry, endEntry);
  }

  NavigableMap<Long, ?> epochs() {
    return waiting;
  }

  /**
   * Only the end of a turn corrects the guess, so one that keeps turns from beginning must fade.
   */
  private void reviewGuess(long nowMs) {
    if (turns.size() > overdueTurns) {
      halveGuessAtMs = nowMs + TURN_MS;
    } else if (nowMs >= halveGuessAtMs) {
      guessedBytes /= 2;
      halveGuessAtMs = nowMs + TURN_MS;
    }
  }

  private static boolean isOver(Turn turn, long nowMs) {
    return !turn.group.isLive || turn.sinceMs + TURN_MS <= nowMs;
  }

  private void takeOut(TriggerInstances group) {
    add(group.epoch(), group.entry, group.entry + 1);
    long before = evaluator.bytes();
    evaluator.close(group);
    guessedBytes = before - evaluator.bytes();
  }

  private boolean needsMoreTime(Turn turn) {
    TriggerInstances group = turn.group;
    boolean hasNews = group.originMs > turn.sinceMs + FIRST_ANSWERS_MS;
    boolean keepsAGain = group.firstRead() > turn.firstRead && owner.keepsResidualsOf(group);
    return isBeingJudged(group)
        || isDeferred(group)
        || (messagesOf(group) != turn.messages
            && !evaluator.hasCaughtUpInSlices(evaluator.frontOf(group)))
        || (hasNews && !keepsAGain && turn.prolonged < MOST_PROLONGED);
  }

  boolean takesTurns(TriggerInstances group) {
    return group.isEndless()
        || (includesDistant && group.lastsBeyond(owner.nextEpoch() + DISTANT_EPOCHS));
  }

  private static boolean isBeingJudged(TriggerInstances group) {
    return group.isWoken || (group.queued != null && !group.queued.isEmpty());
  }

  private long messagesOf(TriggerInstances group) {
    long sum = 0;
    for (Dependency each = evaluator.frontOf(group).dependencies;
        each != null;
        each = each.nextOfGroup) {
      sum += each.obligation.message();
    }
    return sum;
  }

  private static boolean isDeferred(TriggerInstances group) {
    for (Dependency each = group.dependencies; each != null; each = each.nextOfGroup) {
      if (!each.isReleased && (each.obligation.isDeferred() || each.obligation.expectsCredit())) {
        return true;
      }
    }
    return false;
  }
}
