package obligo.sources.writers;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds the times at which a source by arrival could take no post. Its events have no time but
 * their arrival, so to wait for them would mend nothing. Those times end as gaps, and so does the
 * time that writers then need to come back.
 */
final class Outages {
  /** A shorter delay is taken as part of a post's way, as the network's is. */
  private static final long SLIGHT_MS = 1000;

  private static final int MOST_REFUSED_WRITERS = 1000;

  private final Hold hold;
  private final Map<String, Long> retriesUntilMs = new HashMap<>();
  private long servedMs;
  private long untilMs;
  private long refusingFromMs;
  private long lastRefusalMs;

  /** When a leader last heard all its replicas, or 0. */
  private long allHeardMs;

  Outages(Hold hold) {
    this.hold = hold;
  }

  /** When the last one ends, or 0. */
  long untilMs() {
    return untilMs;
  }

  /**
   * A leader begins. A source that has never had a record has no writers to come back.
   *
   * @param lastServedMs when an earlier leader last saved anything, or 0
   */
  void begin(long lastServedMs, boolean hasWriters, long nowMs) {
    servedMs = nowMs;
    if (hasWriters) {
      refused(nowMs + hold.backoffMs(Math.abs(nowMs - lastServedMs)));
      allHeardMs = Math.min(lastServedMs, nowMs);
    } else if (lastServedMs > 0 && nowMs - lastServedMs > SLIGHT_MS) {
      lasted(0, nowMs);
    }
  }

  void clockLeapt(long ms) {
    servedMs += ms;
    allHeardMs += allHeardMs == 0 ? 0 : ms;
  }

  void advanceTo(long nowMs) {
    failed(nowMs - servedMs, nowMs);
    servedMs = nowMs;
  }

  /** Writers may have had to wait so long for the source. */
  void waited(long ms, long nowMs) {
    if (ms > SLIGHT_MS) {
      lasted(ms, nowMs);
    }
  }

  void heardAllReplicas(long nowMs) {
    allHeardMs = nowMs;
  }

  /** Posts may hang at a replica that has fallen silent, until their writers give up on it. */
  void missedAReplica(long retryMs, long nowMs) {
    if (allHeardMs > 0 && nowMs - allHeardMs <= retryMs) {
      failed(nowMs - allHeardMs, nowMs);
    }
  }

  /** Posts may have got no answer for so long, and their writers pause before they send again. */
  private void failed(long ms, long nowMs) {
    if (ms > SLIGHT_MS) {
      refused(nowMs + hold.backoffMs(ms));
    }
  }

  /** A post was refused, and its writer may take until then to send it again. */
  void refused(long retriedMs) {
    untilMs = Math.max(untilMs, retriedMs);
  }

  /** Any writer's post was refused. A run of refusals is an outage, with the backlog of one. */
  void refusedAll(long nowMs) {
    refusingFromMs = nowMs - lastRefusalMs > hold.backoffMs(0) ? nowMs : refusingFromMs;
    lastRefusalMs = nowMs;
    refused(nowMs + hold.backoffMs(nowMs - refusingFromMs));
  }

  /** Only this writer's post was refused. With too many such, it counts as everybody's. */
  void refused(String writer, long retriedMs, long nowMs) {
    retriesUntilMs.values().removeIf(timeMs -> timeMs <= nowMs);
    if (retriesUntilMs.size() < MOST_REFUSED_WRITERS) {
      retriesUntilMs.put(writer, retriedMs);
    } else {
      refused(retriedMs);
    }
  }

  boolean mayBeSendingAgain(String writer, long nowMs) {
    return nowMs < retriesUntilMs.getOrDefault(writer, 0L);
  }

  private void lasted(long ms, long nowMs) {
    untilMs = Math.max(untilMs, nowMs + hold.returnMs(ms));
  }
}
