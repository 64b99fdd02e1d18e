package obligo.monitor.owner;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Groups that are in memory for a turn, in the order in which those end. */
final class Turns {
  /**
   * @param bytes what the group is expected to take
   * @param messages changes whenever the group has to ask again
   * @param isInOrder whether the round had come to it
   */
  record Turn(
      TriggerInstances group,
      long sinceMs,
      long bytes,
      long messages,
      long firstRead,
      int prolonged,
      boolean isInOrder) {}

  /**
   * Many round trips. Silence decides nothing for such a group, so no watermark may be due that
   * would say when it has been answered.
   */
  static final int TURN_MS = 10_000;

  /** News prolongs a turn only so many times. */
  static final int MOST_PROLONGED = 12;

  /** With its place in the map. */
  static final int BYTES_A_TURN = 96;

  private final InstanceEvaluator evaluator;
  private final SequencedMap<TriggerInstances, Turn> byGroup = new LinkedHashMap<>();
  private long bytes;
  private int overdue;

  Turns(InstanceEvaluator evaluator) {
    this.evaluator = evaluator;
  }

  long bytes() {
    return bytes;
  }

  /** Whether each has lasted longer than news alone can make it. Its settler may be dead. */
  boolean areAllOverdue() {
    return byGroup.size() == overdue;
  }

  void add(Turn turn) {
    byGroup.put(turn.group, turn);
    count(turn, 1);
  }

  void remove(TriggerInstances group) {
    Turn turn = byGroup.remove(group);
    if (turn != null) {
      count(turn, -1);
    }
  }

  /** Removes one whose time is up, if there is any. */
  @Nullable Turn takeEnded(long nowMs) {
    Turn first = byGroup.isEmpty() ? null : byGroup.firstEntry().getValue();
    if (first == null || nowMs < first.sinceMs + TURN_MS) {
      return null;
    }
    remove(first.group);
    return first;
  }

  List<Turn> longestFirst() {
    return byGroup.values().stream()
        .sorted(Comparator.comparingInt(Turn::prolonged).reversed())
        .toList();
  }

  private void count(Turn turn, int sign) {
    turn.group.hasTurn = sign > 0;
    bytes += sign * turn.bytes;
    overdue += turn.prolonged > MOST_PROLONGED ? sign : 0;
    evaluator.countTable((long) sign * BYTES_A_TURN);
  }
}
