package obligo.sources.topics;

import java.util.Optional;
import java.util.stream.LongStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.LostTimes;
import obligo.sources.settings.Source;
import obligo.sources.topics.TopicPost.Trouble;

/**
 * The last time in which a reader saw that producers may be unable to write. They keep their
 * records only for a while, so if it lasts longer it ends as a gap. Time in which nobody looked is
 * no such trouble, and is left to the {@link PartitionHoles}.
 *
 * <p>So is a silence that may have been the reader's own: one after which every partition has the
 * leader that it had before, and all were steady, so that a loss would show in their times.
 */
final class BrokerTrouble {
  /** A reader gives up on brokers that are silent, and says so, within this time. */
  private static final long REPORTED_WITHIN_MS = 10_000;

  /**
   * Kafka's clients ask who leads every five minutes by default ({@code metadata.max.age.ms}), and
   * that request may hang too.
   */
  private static final long PRODUCERS_HEAR_WITHIN_MS = 330_000;

  private static final long UNKNOWN = -1;

  /** 0 if none has been seen to begin. */
  private long sinceMs;

  private long untilMs;
  private boolean lasts;
  private boolean mayHaveHitProducers;
  private long sumOfEpochs = UNKNOWN;

  /**
   * When the last outage ended in which a leader changed, or 0. It is not saved, so a successor
   * takes the last outage for such a one.
   */
  private long electedMs;

  /**
   * Returns whether that is news for a successor.
   *
   * @param seenMs when the brokers were last seen to be open
   */
  boolean note(Trouble trouble, boolean areAllSteady, Source source, long seenMs, long nowMs) {
    long retryMs = source.timing().retryMs();
    boolean wasKnown = lasts && mayHaveHitProducers;
    boolean begins = !lasts;
    // Producers that double their pauses may have missed a shorter time between two outages.
    if (begins && (sinceMs == 0 || seenMs - untilMs > Math.min(untilMs - sinceMs, retryMs))) {
      boolean wasWatched =
          nowMs - seenMs <= source.requireKafka().maxOutageMs() + REPORTED_WITHIN_MS;
      sinceMs = wasWatched ? seenMs : nowMs - REPORTED_WITHIN_MS;
      mayHaveHitProducers = false;
    }
    lasts = true;
    untilMs = nowMs;
    mayHaveHitProducers |= trouble != Trouble.SILENCE || !areAllSteady;
    return begins || (mayHaveHitProducers && !wasKnown);
  }

  /**
   * The true leaders have answered, first by that time. Returns what must end as a gap. That grows
   * with each answer while a deposed leader is about.
   */
  Optional<LostTimes.Span> noteAnswer(
      TopicPost.Brokers brokers, Source source, long byMs, long nowMs) {
    boolean wasElected = brokers.sumOfEpochs() != sumOfEpochs;
    sumOfEpochs = brokers.sumOfEpochs();
    if (!lasts) {
      return Optional.empty();
    }
    lasts = brokers.trouble() != Trouble.NONE;
    // An answer from before the last report of trouble does not end it.
    long backMs = nowMs - brokers.backForMs();
    untilMs = Math.max(untilMs, backMs > untilMs ? Math.min(backMs, byMs) : byMs);
    mayHaveHitProducers |= wasElected;
    long latenessMs = source.timing().latenessMs();
    return Optional.of(
            new LostTimes.Span(
                sinceMs - latenessMs, untilMs + source.timing().retryMs() + latenessMs))
        .filter(_ -> isAGap(source));
  }

  /**
   * The brokers were not seen to be open between these times. An election meanwhile is kept as an
   * end of trouble, so that a successor knows of it. It has no start unless it follows other
   * trouble closely.
   */
  void noteAbsence(TopicPost.Brokers brokers, Source source, long seenMs, long byMs) {
    boolean wasElected = sumOfEpochs != UNKNOWN && brokers.sumOfEpochs() != sumOfEpochs;
    electedMs = wasElected ? byMs : electedMs;
    if (wasElected && !isAfter(seenMs)) {
      sinceMs = byMs - untilMs > source.timing().retryMs() ? 0 : sinceMs;
      untilMs = byMs;
    }
  }

  /** Whether anything shows that the brokers failed after that time. */
  boolean isAfter(long timeMs) {
    return lasts || untilMs > timeMs;
  }

  /** Whether a producer that has been idle since the last outage may know only the old leaders. */
  boolean mayBeNewsAt(long nowMs) {
    return nowMs - electedMs < PRODUCERS_HEAR_WITHIN_MS;
  }

  /** Whether an outage after that time may have changed a leader. */
  boolean mayHaveElectedAfter(long timeMs) {
    return electedMs > timeMs;
  }

  boolean isAGap(Source source) {
    return mayHaveHitProducers && untilMs - sinceMs > source.requireKafka().maxOutageMs();
  }

  boolean lasts() {
    return lasts;
  }

  long sinceMs() {
    return sinceMs;
  }

  void write(ByteWriter out) {
    LongStream.of(sinceMs, untilMs, sumOfEpochs + 1).forEach(out::writeVarint);
    out.writeBool(lasts);
    out.writeBool(mayHaveHitProducers);
  }

  static BrokerTrouble read(ByteReader in) {
    var it = new BrokerTrouble();
    it.sinceMs = in.readVarint();
    it.untilMs = in.readVarint();
    it.sumOfEpochs = in.readVarint() - 1;
    it.lasts = in.readBool();
    it.mayHaveHitProducers = in.readBool();
    it.electedMs = it.untilMs - it.sinceMs > TopicPost.MOST_MS_BETWEEN_ANSWERS ? it.untilMs : 0;
    return it;
  }
}
