package obligo.engine.durable.owner;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import obligo.engine.durable.rows.GapRanges;
import obligo.model.Epochs;
import obligo.protocol.Frontier;
import obligo.protocol.InstanceId;
import org.jspecify.annotations.Nullable;

/**
 * Finds the deadlines of a lane that some member of a share has passed since they were last read.
 * They stay in the lane until all have, so a row needs one for the whole group.
 */
final class Crossings {
  private final int[] members;

  /** The epochs that some member has passed, and whose deadlines are yet to be read. */
  private final Deque<Map.Entry<Long, Long>> unread = new ArrayDeque<>();

  /** Where those end. It is not stored, so a new monitor reads all that any member has passed. */
  private Frontier reached = Frontier.NOTHING;

  /** Where the reading of the first of them goes on. */
  private byte @Nullable [] next;

  Crossings(int[] members) {
    this.members = members;
  }

  /** Adds some, up to a limit. There are fewer only if that is all, through this frontier. */
  void read(DeadlineTable table, long lane, Frontier through, int limit, List<InstanceId> due) {
    while (due.size() < limit && (!unread.isEmpty() || moveTo(through, table.firstEpoch(lane)))) {
      Map.Entry<Long, Long> epochs = unread.getFirst();
      next = table.readOn(lane, epochs.getKey(), epochs.getValue(), next, limit, due);
      if (next == null) {
        unread.remove();
      }
    }
  }

  /** Returns whether a member has passed an epoch from which on there may be deadlines. */
  private boolean moveTo(Frontier through, long firstDeadline) {
    if (firstDeadline <= through.most() && !through.equals(reached)) {
      var passed = new GapRanges();
      for (int member : members) {
        long from = Math.max(firstDeadline, reached.at(member) + 1);
        if (from <= through.at(member)) {
          var _ = passed.add(from, through.at(member));
        }
      }
      unread.addAll(passed.in(0, Epochs.FOREVER).entrySet());
    }
    reached = through;
    return !unread.isEmpty();
  }
}
