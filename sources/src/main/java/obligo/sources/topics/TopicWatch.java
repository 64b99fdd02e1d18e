package obligo.sources.topics;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import obligo.sources.LiveSource;
import obligo.sources.LostTimes;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Source;
import obligo.sources.writers.Rhythm;

/**
 * Says how far a topic's producers have had their chance to write, which bounds the watermarks of
 * all its partitions. That time passes none of the {@link BrokerOutages} before its backlog is
 * saved, or a {@link BacklogScan} has looked through it. Long {@link BrokerTrouble} becomes a gap.
 */
final class TopicWatch {
  private static final long SAVE_EVERY_MS = 5000;

  private final LiveSource live;
  private final Source source;
  private final Offsets offsets;
  private final Predicate<SourceRecord> matters;
  private final BrokerOutages outages;
  private final Consumer<String> log;
  private BacklogScan scan;
  private long savedMs;

  /** The start of the last outage that was logged as a gap. */
  private long loggedSinceMs;

  TopicWatch(LiveSource live, Predicate<SourceRecord> matters, Consumer<String> log, long nowMs) {
    this.log = log;
    savedMs = nowMs;
    this.live = live;
    this.matters = matters;
    source = live.context().source();
    offsets = live.offsets();
    scan = new BacklogScan(live, matters);
    outages = new BrokerOutages(source.timing().retryMs(), offsets.watchedUntilMs().orElse(nowMs));
    if (offsets.watchedUntilMs().isEmpty()) {
      outages.noteUnwatchedSince(live.sealedUntilMs());
    }
  }

  BacklogScan scan() {
    return scan;
  }

  void dropTheScan() {
    scan = new BacklogScan(live, matters);
  }

  /** Returns whether that must be saved. */
  boolean noteBrokers(TopicPost.Brokers brokers, long nowMs) {
    Sighting last = live.sighting().upTo(nowMs);
    long calmMs = Math.max(last.calmMs(), brokers.calmAtMs() > nowMs ? 0 : brokers.calmAtMs());
    live.noteSighting(new Sighting(last.answeredMs(), calmMs, last.overdue()));
    if (brokers.trouble() == TopicPost.Trouble.NONE) {
      return false;
    }
    boolean areAllSteady = offsets.rhythms().allMatch(Rhythm::isSteady);
    long seenMs = Math.max(answeredMs(), calmMs);
    return offsets.trouble().note(brokers.trouble(), areAllSteady, source, seenMs, nowMs);
  }

  /** A successor's outages begin at the time that was watched, which the waits hold back. */
  private long answeredMs() {
    return Math.max(outages.lastSeenMs(), live.sighting().answeredMs());
  }

  /**
   * Returns whether that must be saved. Producers may be stuck at a deposed leader, so that is an
   * outage until it has become a gap.
   */
  boolean noteAnswer(TopicPost post, long nowMs) {
    BrokerTrouble trouble = offsets.trouble();
    boolean hadTrouble = trouble.lasts();
    long byMs = nowMs - post.watchedForMs();
    long seenMs = answeredMs();
    long keptFromMs =
        byMs
            - live.settings()
                .since(seenMs)
                .mapToLong(it -> it.requireKafka().surelyKeptMs())
                .min()
                .orElseThrow();
    LostTimes.Span overdue = overdue();
    boolean followsAnOutage = byMs - seenMs > TopicPost.MOST_MS_BETWEEN_ANSWERS;
    if (followsAnOutage) {
      trouble.noteAbsence(post.brokers(), source, seenMs, byMs);
    }
    if (followsAnOutage && keptFromMs > seenMs && trouble.isAfter(seenMs)) {
      boolean isSealed = overdue.untilMs() <= live.sealedUntilMs();
      overdue = new LostTimes.Span(isSealed ? seenMs : overdue.fromMs(), keptFromMs);
    }
    Optional<LostTimes.Span> gap =
        trouble.noteAnswer(post.brokers(), leastPatientInTheOutage(), byMs, nowMs);
    gap.ifPresent(it -> addGap(it, nowMs));
    if (!trouble.lasts() || gap.isPresent()) {
      seenMs = Math.min(post.answeredAfterMs(), nowMs);
      outages.noteAnswers(
          trouble.lasts() ? trouble.sinceMs() : byMs,
          seenMs,
          trouble.mayHaveElectedAfter(outages.lastSeenMs()));
    }
    if (mayIdleProducersHang(post.brokers(), nowMs)) {
      outages.awaitHangingRequests();
    }
    live.noteSighting(new Sighting(seenMs, live.sighting().calmMs(), overdue));
    update();
    // While it waits for producers or scans, it may take no message, and so save nothing else.
    boolean mayTakeNothing = outages.isAnyAwaited() || scan.isUnderWay();
    boolean isDue =
        (hadTrouble && !trouble.lasts())
            || (mayTakeNothing && Math.abs(nowMs - savedMs) >= SAVE_EVERY_MS);
    savedMs = isDue ? nowMs : savedMs;
    return isDue;
  }

  private Source leastPatientInTheOutage() {
    return live.settings()
        .since(offsets.trouble().sinceMs())
        .min(Comparator.comparingLong(it -> it.requireKafka().maxOutageMs()))
        .orElseThrow();
  }

  /** One that writes ticks meets a failed broker at once. Another does so with its next record. */
  private boolean mayIdleProducersHang(TopicPost.Brokers brokers, long nowMs) {
    return source.requireKafka().ticks() != Source.Ticks.WRITTEN
        && brokers.isAnyAway()
        && !offsets.trouble().lasts()
        && offsets.trouble().mayBeNewsAt(nowMs);
  }

  private void addGap(LostTimes.Span outage, long nowMs) {
    long fromMs = earliestDropMs(outage, nowMs);
    live.doubts().addGap(fromMs, outage.untilMs());
    long sinceMs = offsets.trouble().sinceMs();
    if (sinceMs != loggedSinceMs) {
      loggedSinceMs = sinceMs;
      logGap(
          new LostTimes.Span(fromMs, outage.untilMs()),
          "the brokers were not seen open for over max_outage after "
              + Instant.ofEpochMilli(sinceMs));
    }
  }

  void logGap(LostTimes.Span gap, String why) {
    log.accept(
        "%s to %s ends as a gap, since %s"
            .formatted(
                Instant.ofEpochMilli(gap.fromMs()), Instant.ofEpochMilli(gap.untilMs()), why));
  }

  /** See {@link Sighting}. */
  LostTimes.Span overdue() {
    return live.sighting().overdue();
  }

  /** A producer that was behind when an outage began may drop what it had kept from before. */
  private long earliestDropMs(LostTimes.Span outage, long nowMs) {
    Source then = live.settings().at(outage.fromMs());
    long keptMs = then.requireKafka().maxOutageMs() + then.timing().retryMs();
    long reachedMs = live.frontiers().reachedByAll(nowMs) - source.timing().latenessMs();
    return Math.clamp(reachedMs, outage.fromMs() - keptMs, outage.fromMs());
  }

  /** A post's parts have been looked through. */
  void noteScanning(List<Long> ends) {
    scan.noteProgress(ends);
    update();
  }

  /** A post's parts have been taken. See {@link BrokerOutages#noteReading}. */
  void noteReading(List<Long> ends, BiPredicate<Integer, Long> isRead) {
    scan.noteProgress(ends);
    if (!scan.isUnderWay()) {
      outages.noteReading(ends, isRead).ifPresent(scan::begin);
    }
    update();
  }

  /** An operator has given up whatever producers still keep. */
  void giveUpUntil(long nowMs) {
    outages.giveUpUntil(nowMs);
    dropTheScan();
    update();
  }

  private void update() {
    long watchedMs = outages.watchedUntilMs();
    offsets.setWatchedUntil(
        Math.min(watchedMs, scan.unsavedFromMs()), Math.min(watchedMs, scan.reachMs()));
  }

  /** Whether the present time will end as a gap. */
  boolean isLosingTime() {
    return offsets.trouble().lasts() && offsets.trouble().isAGap(leastPatientInTheOutage());
  }

  Optional<String> whyBehind() {
    if (outages.isAnyAwaited() && offsets.watchedUntilMs().isPresent()) {
      return Optional.of(
          "it has not seen the brokers for a while, and gives their producers up to a minute to connect again");
    }
    return Optional.of(
            "it looks through its backlog for records that producers kept during an outage")
        .filter(_ -> scan.isUnderWay());
  }
}
