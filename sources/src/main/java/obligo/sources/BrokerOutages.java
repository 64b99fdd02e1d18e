package obligo.sources;

import java.util.ArrayList;
import java.util.List;

/**
 * The outages whose producers are still waited for. Any time in which nobody saw the brokers answer
 * counts as one, since they may have been down with the reader. A producer keeps its records
 * meanwhile, and may connect again later than the reader or another producer does. So until it has
 * had its time, neither the end of a partition nor a newer record shows the outage to be complete.
 */
final class BrokerOutages {
  private static final long SHORTEST_MS = TopicPost.MOST_MS_BETWEEN_ANSWERS;

  /** After one so long, the producers of earlier ones may have failed to connect once more. */
  private static final long RENEWS_EARLIER_ONES_MS = 5000;

  /** Kafka's clients double their pauses, by default up to 1 s or 10 s. */
  private static final long LONGEST_WAIT_MS = 60_000;

  /** It is waited for until {@link #servedMs} reaches {@code endsAtServedMs}. */
  private record Outage(long beganMs, long endsAtServedMs, long latestEndAtServedMs) {
    Outage renewedUntil(long endsMs) {
      return new Outage(
          beganMs, Math.clamp(endsMs, endsAtServedMs, latestEndAtServedMs), latestEndAtServedMs);
    }
  }

  private final List<Outage> awaited = new ArrayList<>();
  private final long retryMs;

  /** For how long the brokers have been seen to answer. */
  private long servedMs;

  private long lastSeenMs;

  BrokerOutages(long retryMs, long lastSeenMs) {
    this.retryMs = retryMs;
    this.lastSeenMs = lastSeenMs;
  }

  /** Nobody has watched the brokers since that time, nor before it. */
  void noteUnwatchedSince(long timeMs) {
    awaited.add(
        new Outage(timeMs, servedMs + retryMs, servedMs + Math.max(retryMs, LONGEST_WAIT_MS)));
  }

  /**
   * The brokers have answered with no outage between, first by one time, and last after another.
   */
  void noteAnswers(long byMs, long afterMs) {
    long unseenMs = byMs - lastSeenMs;
    if (unseenMs <= SHORTEST_MS) {
      servedMs += Math.max(0, afterMs - lastSeenMs);
    } else {
      // A reader that is always slow must still come to the end of each wait.
      servedMs += SHORTEST_MS;
      long endsMs = servedMs + Math.min(unseenMs + Math.min(unseenMs, retryMs), LONGEST_WAIT_MS);
      if (unseenMs >= RENEWS_EARLIER_ONES_MS) {
        awaited.replaceAll(it -> it.renewedUntil(endsMs));
      }
      awaited.add(new Outage(lastSeenMs, endsMs, servedMs + LONGEST_WAIT_MS));
      servedMs += Math.max(0, afterMs - byMs);
    }
    awaited.removeIf(it -> it.endsAtServedMs <= servedMs);
    lastSeenMs = afterMs;
  }

  /** An operator has given up whatever producers still keep. */
  void giveUpUntil(long nowMs) {
    awaited.clear();
    lastSeenMs = nowMs;
  }

  boolean isAnyAwaited() {
    return !awaited.isEmpty();
  }

  /** Producers have had their chance to send all that they had before this time. */
  long watchedUntilMs() {
    return awaited.stream().mapToLong(Outage::beganMs).reduce(lastSeenMs, Math::min);
  }
}
