package obligo.sources;

import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Says how far a topic's producers have had their chance to write, which bounds the watermarks of
 * all its partitions. That time passes none of the {@link BrokerOutages} before its backlog is
 * saved, or a {@link BacklogScan} has looked through it. Long {@link BrokerTrouble} becomes a gap.
 */
final class TopicWatch {
  private final LiveSource live;
  private final Source source;
  private final Offsets offsets;
  private final Predicate<SourceRecord> matters;
  private final BrokerOutages outages;
  private BacklogScan scan;

  /** A successor finds it again, since it is not watched until its backlog is saved. */
  private LostTimes.Span overdue = new LostTimes.Span(0, 0);

  TopicWatch(LiveSource live, Predicate<SourceRecord> matters, long nowMs) {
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
  boolean noteTrouble(TopicPost.Trouble trouble, long nowMs) {
    if (trouble == TopicPost.Trouble.NONE) {
      return false;
    }
    boolean areAllSteady = offsets.rhythms().allMatch(Rhythm::isSteady);
    // A successor begins from the time that was watched, which the waits for producers hold back.
    // But the brokers were open when they took the newest record of every partition.
    long writtenMs = offsets.rhythms().mapToLong(Rhythm::reachedMs).min().orElse(0);
    long seenMs = Math.max(outages.lastSeenMs(), Math.min(writtenMs, nowMs));
    return offsets.trouble().note(trouble, areAllSteady, source, seenMs, nowMs);
  }

  /** Producers may be stuck at a deposed leader, so that is an outage until it has become a gap. */
  void noteAnswer(TopicPost post, long nowMs) {
    BrokerTrouble trouble = offsets.trouble();
    long byMs = nowMs - post.watchedForMs();
    long seenMs = outages.lastSeenMs();
    long keptFromMs = byMs - source.requireKafka().maxOutageMs();
    if (keptFromMs > seenMs && trouble.noteLongAbsence(post.brokers(), seenMs, byMs)) {
      boolean isSealed = overdue.untilMs() <= live.sealedUntilMs();
      overdue = new LostTimes.Span(isSealed ? seenMs : overdue.fromMs(), keptFromMs);
    }
    Optional<LostTimes.Span> gap = trouble.noteAnswer(post.brokers(), source, byMs);
    gap.ifPresent(it -> live.doubts().addGap(earliestDropMs(it, nowMs), it.untilMs()));
    if (!trouble.lasts() || gap.isPresent()) {
      outages.noteAnswers(
          trouble.lasts() ? trouble.sinceMs() : byMs, Math.min(post.answeredAfterMs(), nowMs));
    }
    update();
  }

  /** The time whose records may have had to wait for the brokers longer than producers do. */
  LostTimes.Span overdue() {
    return overdue;
  }

  /** A producer that was behind when an outage began may drop what it had kept from before. */
  private long earliestDropMs(LostTimes.Span outage, long nowMs) {
    long keptMs = source.requireKafka().maxOutageMs() + source.timing().retryMs();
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
    return offsets.trouble().lasts() && offsets.trouble().isAGap(source);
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
