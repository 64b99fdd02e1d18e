package obligo.monitor.owner;

import obligo.model.Layout;
import obligo.monitor.time.FlushPolicy;
import obligo.monitor.transport.Transport;

/**
 * Slows an owner down to what the hubs can take. An epoch that waits in its journal costs nothing,
 * whereas one whose obligations wait at a hub takes memory at both ends.
 */
public final class Backpressure {
  /** A hub is behind if it leaves a message unread for so long. Its receipt alone may take half. */
  private static final int BEHIND_AFTER_MS = 1_400;

  /** One that has ignored probes for longer may be gone, and is not waited for. */
  private static final int SILENT_AFTER_MS = 700;

  /** For so long after a hub was behind, the owner catches up gently. */
  private static final int CAUTION_MS = 5_000;

  private static final int CAUTIOUS_SPEED = 2;

  private final Layout layout;
  private final Transport transport;
  private final FlushPolicy policy;
  private long cautiousUntilMs = Long.MIN_VALUE;
  private long nextEpochAtMs = Long.MIN_VALUE;

  public Backpressure(Layout layout, Transport transport, FlushPolicy policy) {
    this.layout = layout;
    this.transport = transport;
    this.policy = policy;
  }

  /** Whether the owner may start the instances of another epoch now. */
  public boolean allowsAnEpoch() {
    return !isAHubBehind() && (!wasAHubBehind() || nextEpochAtMs <= policy.nowMs());
  }

  public void countEpoch() {
    long sinceMs = policy.nowMs() - 2L * policy.epochMs();
    nextEpochAtMs =
        wasAHubBehind()
            ? Math.max(nextEpochAtMs, sinceMs) + policy.epochMs() / CAUTIOUS_SPEED
            : sinceMs;
  }

  /** Whether one was lately. Its watermarks are then old, however far its nodes have come. */
  boolean wasAHubBehind() {
    return isAHubBehind() || policy.nowMs() < cautiousUntilMs;
  }

  private boolean isAHubBehind() {
    long nowMs = policy.nowMs();
    for (int partition = 0; partition < layout.partitions(); partition++) {
      int hub = layout.hub(partition);
      if (transport.unreadMs(hub, nowMs) > BEHIND_AFTER_MS
          && transport.silenceMs(hub, nowMs) < SILENT_AFTER_MS) {
        cautiousUntilMs = nowMs + CAUTION_MS;
        return true;
      }
    }
    return false;
  }
}
