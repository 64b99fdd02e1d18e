package obligo.monitor.owner;

import obligo.model.Layout;
import obligo.monitor.time.FlushPolicy;
import obligo.transport.Transport;

/**
 * Slows an owner down to what its peers can take. An epoch that waits in its journal costs nothing,
 * whereas one whose obligations wait at a hub takes memory at both ends.
 */
public final class Backpressure {
  /** A hub is behind if it leaves a message unread for so long. Its receipt alone may take half. */
  private static final int BEHIND_AFTER_MS = 1_400;

  /** One that has ignored probes for longer may be gone, and is not waited for. */
  private static final int SILENT_AFTER_MS = 700;

  /** For so long after a hub was behind or a peer short of room, the owner catches up gently. */
  private static final int CAUTION_MS = 5_000;

  /** A peer that is short of room has said so within this time of being asked. */
  private static final int FIRST_WORD_MS = 1_500;

  private static final int CAUTIOUS_SPEED = 2;

  /** However many epochs they are spread over, so few are little work for a hub. */
  private static final int CAUTIOUS_INSTANCES_A_MS = 4;

  private final Layout layout;
  private final Transport transport;
  private final FlushPolicy policy;
  private long cautiousUntilMs = Long.MIN_VALUE;
  private long crowdedUntilMs = Long.MIN_VALUE;
  private long nextEpochAtMs = Long.MIN_VALUE;

  public Backpressure(Layout layout, Transport transport, FlushPolicy policy) {
    this.layout = layout;
    this.transport = transport;
    this.policy = policy;
  }

  /** Whether the owner may start the instances of another epoch now. */
  public boolean allowsAnEpoch() {
    return !isAHubBehind() && (!isCautious() || nextEpochAtMs <= policy.nowMs());
  }

  public void countEpoch(long instances) {
    long sinceMs = policy.nowMs() - 2L * policy.epochMs();
    long pauseMs = policy.epochMs() / CAUTIOUS_SPEED;
    if (!mayAPeerBeCrowded()) {
      pauseMs = Math.min(pauseMs, Math.ceilDiv(instances, CAUTIOUS_INSTANCES_A_MS));
    }
    nextEpochAtMs = isCautious() ? Math.max(nextEpochAtMs, sinceMs) + pauseMs : sinceMs;
  }

  /**
   * A peer has little room for obligations. Its word that it is full takes most of a second, in
   * which its owners could send it their whole backlogs.
   */
  public void noteCrowdedPeer() {
    crowdedUntilMs = policy.nowMs() + CAUTION_MS;
  }

  /** For a new owner with a backlog, which its predecessor may have left for want of such room. */
  public void awaitFirstWord() {
    crowdedUntilMs = policy.nowMs() + FIRST_WORD_MS;
  }

  /** Whether a peer was short of room lately, or has had no time to say that it is. */
  public boolean mayAPeerBeCrowded() {
    return policy.nowMs() < crowdedUntilMs;
  }

  private boolean isCautious() {
    return wasAHubBehind() || mayAPeerBeCrowded();
  }

  /**
   * Whether a hub was behind lately. Its watermarks are then old, however far its nodes have come.
   */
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
