package obligo.sources.topics;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * The outages whose producers are still waited for. Any time in which nobody saw the brokers answer
 * counts as one, since they may have been down with the reader. A producer keeps its records
 * meanwhile, and may connect again later than the reader or another producer does. So until it has
 * had its time, neither the end of a partition nor a newer record shows the outage to be complete.
 * Nor does it until all that was written by then has been read.
 *
 * <p>If a leader has changed, a producer's request may hang at the old one until it times out,
 * however soon another has taken over. Otherwise the same leaders answer again, and only the pauses
 * between attempts count, which double.
 */
final class BrokerOutages {
  private static final long SHORTEST_MS = TopicPost.MOST_MS_BETWEEN_ANSWERS;

  /** After one so long, the producers of earlier ones may have failed to connect once more. */
  private static final long RENEWS_EARLIER_ONES_MS = 5000;

  /**
   * By default librdkafka waits so long for an answer ({@code socket.timeout.ms}). The Java client
   * waits half as long ({@code request.timeout.ms}), and up to as long again for a connection.
   */
  private static final long LONGEST_WAIT_MS = 60_000;

  /** It is waited for until {@link #servedMs} reaches {@code endsAtServedMs}. */
  private record Outage(long beganMs, long endsAtServedMs, long latestEndAtServedMs) {
    Outage renewedUntil(long endsMs) {
      return new Outage(
          beganMs, Math.clamp(endsMs, endsAtServedMs, latestEndAtServedMs), latestEndAtServedMs);
    }
  }

  /**
   * What producers kept during the outages since a time lies before these ends of the partitions.
   */
  record Backlog(long beganMs, List<Long> ends) {}

  private final List<Outage> awaited = new ArrayList<>();
  private final long retryMs;

  /** For how long the brokers have been seen to answer. */
  private long servedMs;

  private long lastSeenMs;

  /** The start of the outages whose producers have had their time, and may not have been read. */
  private long unreadFromMs = Long.MAX_VALUE;

  /** Where the partitions ended after that time. */
  private List<Long> endsToRead = List.of();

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
   *
   * @param hasElected whether a leader may have changed since they were last seen
   */
  void noteAnswers(long byMs, long afterMs, boolean hasElected) {
    long unseenMs = byMs - lastSeenMs;
    if (unseenMs <= SHORTEST_MS) {
      servedMs += Math.max(0, afterMs - lastSeenMs);
    } else {
      // A reader that is always slow must still come to the end of each wait.
      servedMs += SHORTEST_MS;
      long backoffMs = Math.min(unseenMs + Math.min(unseenMs, retryMs), LONGEST_WAIT_MS);
      long endsMs = servedMs + (hasElected ? LONGEST_WAIT_MS : backoffMs);
      if (hasElected || unseenMs >= RENEWS_EARLIER_ONES_MS) {
        awaited.replaceAll(it -> it.renewedUntil(endsMs));
      }
      awaited.add(new Outage(lastSeenMs, endsMs, servedMs + LONGEST_WAIT_MS));
      servedMs += Math.max(0, afterMs - byMs);
    }
    lastSeenMs = afterMs;
  }

  /** A request that a producer sends just now may hang at a broker that is gone. */
  void awaitHangingRequests() {
    if (awaited.isEmpty() || awaited.getLast().beganMs + SHORTEST_MS <= lastSeenMs) {
      // The next is added a second later, so this one stands for that second too.
      long endsMs = servedMs + SHORTEST_MS + LONGEST_WAIT_MS;
      awaited.add(new Outage(lastSeenMs, endsMs, endsMs));
    }
  }

  /**
   * Ends the outages that are over, and returns their backlog. Some of that may still be unread.
   *
   * @param ends those of the partitions at the last answer
   * @param isRead whether a partition is read up to an offset, or as far as it can be before a seal
   */
  Optional<Backlog> noteReading(List<Long> ends, BiPredicate<Integer, Long> isRead) {
    if (unreadFromMs == Long.MAX_VALUE) {
      List<Outage> over = awaited.stream().filter(it -> it.endsAtServedMs <= servedMs).toList();
      awaited.removeAll(over);
      unreadFromMs = over.stream().mapToLong(Outage::beganMs).min().orElse(Long.MAX_VALUE);
      endsToRead = over.isEmpty() ? List.of() : ends;
    }
    // A topic that has been replaced since may be shorter.
    List<Long> goals =
        IntStream.range(0, Math.min(ends.size(), endsToRead.size()))
            .mapToObj(it -> Math.min(ends.get(it), endsToRead.get(it)))
            .toList();
    if (unreadFromMs == Long.MAX_VALUE
        || !IntStream.range(0, goals.size()).allMatch(it -> isRead.test(it, goals.get(it)))) {
      return Optional.empty();
    }
    var backlog = new Backlog(unreadFromMs, goals);
    unreadFromMs = Long.MAX_VALUE;
    return Optional.of(backlog);
  }

  /** An operator has given up whatever producers still keep. */
  void giveUpUntil(long nowMs) {
    awaited.clear();
    unreadFromMs = Long.MAX_VALUE;
    lastSeenMs = nowMs;
  }

  long lastSeenMs() {
    return lastSeenMs;
  }

  boolean isAnyAwaited() {
    return awaited.stream().anyMatch(it -> it.endsAtServedMs > servedMs);
  }

  /** Producers have had their chance to send all that they had before this time. */
  long watchedUntilMs() {
    return awaited.stream()
        .mapToLong(Outage::beganMs)
        .reduce(Math.min(lastSeenMs, unreadFromMs), Math::min);
  }
}
