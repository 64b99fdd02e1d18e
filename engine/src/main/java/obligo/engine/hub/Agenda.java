package obligo.engine.hub;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/** What has news that a router's next step must pass on. Nothing else is looked at. */
final class Agenda {
  private final Set<GroupInquiry> inquiries = new LinkedHashSet<>();
  private final SequencedSet<RoutedBatch> batches = new LinkedHashSet<>();
  private long workDone;

  void wake(GroupInquiry inquiry) {
    inquiries.add(inquiry);
  }

  void wake(RoutedBatch batch) {
    batches.add(batch);
  }

  void charge(long work) {
    workDone += work;
  }

  long workDone() {
    return workDone;
  }

  /** Sends the answers that are due, and returns when to be called again. */
  long answer(long nowMs) {
    long nextMs = Long.MAX_VALUE;
    for (var each = inquiries.iterator(); each.hasNext(); ) {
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
    return nextMs;
  }
}
