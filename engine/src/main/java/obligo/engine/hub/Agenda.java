package obligo.engine.hub;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import obligo.model.Epochs;

/** What has news that a router's next step must pass on. Nothing else is looked at. */
final class Agenda {
  private final Set<Group> groups = new LinkedHashSet<>();
  private final SequencedSet<RoutedBatch> batches = new LinkedHashSet<>();
  private long dueMs = Long.MAX_VALUE;
  private long newestEpoch = -1;
  private long workDone;

  void wake(Group group) {
    groups.add(group);
    dueMs = Long.MIN_VALUE;
  }

  void wake(RoutedBatch batch) {
    batches.add(batch);
    dueMs = Long.MIN_VALUE;
  }

  /** Notes that some node has reached an epoch. */
  void noteEpoch(long epoch) {
    newestEpoch = epoch < Epochs.FOREVER ? Math.max(newestEpoch, epoch) : newestEpoch;
  }

  /** The newest epoch that some node has told of, or -1. It guides routes, and never an answer. */
  long newestEpoch() {
    return newestEpoch;
  }

  void charge(long work) {
    workDone += work;
  }

  long workDone() {
    return workDone;
  }

  /** When {@link #answer} has something to do. */
  long dueMs() {
    return dueMs;
  }

  /** Publishes coverage, and sends the answers that are due. */
  void answer(long nowMs) {
    long nextMs = Long.MAX_VALUE;
    for (var each = groups.iterator(); each.hasNext(); ) {
      long deadlineMs = each.next().publish(nowMs);
      nextMs = Math.min(nextMs, deadlineMs);
      if (deadlineMs == Long.MAX_VALUE) {
        each.remove();
      }
    }
    while (!batches.isEmpty()) {
      batches.removeFirst().answer();
      workDone++;
    }
    dueMs = nextMs;
  }
}
