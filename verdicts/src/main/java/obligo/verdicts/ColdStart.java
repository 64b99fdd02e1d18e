package obligo.verdicts;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import obligo.verdicts.Message.Envelope;

/**
 * The start of a hub whose process has not yet seen its partition at work. All three replicas may
 * have been emptied or put back, and none could tell. So the hub gives no lease and takes no record
 * until the control log has vouched for the partition, and its nodes have had the time to show that
 * they are ahead of it.
 */
final class ColdStart {
  /** A node that is away must not keep the others waiting. */
  private static final int AWAIT_NODES_MS = 2_000;

  private final Runnable whenChecked;

  /** By owner: its last request for a lease. */
  private final Map<Integer, Envelope> requests = new TreeMap<>();

  private long awaitNodesUntilMs = Long.MAX_VALUE;

  ColdStart(Runnable whenChecked) {
    this.whenChecked = whenChecked;
  }

  void hold(Envelope request) {
    requests.put(request.owner(), request);
  }

  /** A node that asks for a lease has a new monitor, which has nothing to show. */
  boolean awaitsNodes(LeaseAudit audit, long nowMs) {
    awaitNodesUntilMs = Math.min(awaitNodesUntilMs, nowMs + AWAIT_NODES_MS);
    return nowMs < awaitNodesUntilMs && !audit.unchecked().allMatch(requests::containsKey);
  }

  void finish(Consumer<Envelope> toTheLog) {
    whenChecked.run();
    requests.values().forEach(toTheLog);
  }
}
