package obligo.monitor.router;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import obligo.engine.Tuning;
import obligo.engine.heap.HeapShare;
import obligo.monitor.Budget;

/**
 * Keeps the tables of all of one router's rendezvous within their share of the heap, at the cost of
 * the largest. What a table no longer has is asked of the members.
 */
final class RendezvousRoom {
  private static final long LEAST_BYTES = 16 << 10;
  private static final int REVIEW_EVERY_MS = 50;

  private final long bytes;
  private long reviewAtMs = Long.MIN_VALUE;

  /** That of one of a hub's routers. */
  RendezvousRoom(Budget budget, Tuning tuning) {
    int routers = 1 + tuning.routerThreads();
    bytes = Math.max(LEAST_BYTES, budget.bytesFor(HeapShare.RENDEZVOUS) / routers);
  }

  void enforce(Collection<RendezvousPlanner> planners, long nowMs) {
    if (nowMs >= reviewAtMs) {
      reviewAtMs = nowMs + REVIEW_EVERY_MS;
      while (planners.stream().mapToLong(RendezvousPlanner::bytes).sum() > bytes) {
        Collections.max(planners, Comparator.comparingLong(RendezvousPlanner::bytes)).shrink();
      }
    }
  }
}
