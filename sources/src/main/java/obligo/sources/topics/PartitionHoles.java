package obligo.sources.topics;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.sources.LiveSource;
import obligo.sources.LostTimes;
import obligo.sources.SettingsByTime;
import obligo.sources.SettingsByTime.Period;
import obligo.sources.settings.Source;
import obligo.sources.writers.Rhythm;

/**
 * Follows one partition's {@link Rhythm} through some more of its times. A producer sends its
 * records in order, and keeps them through a short outage. So only a longer hole casts doubt, and
 * what is missing in it will not come. But of a long outage it may drop only the oldest records, so
 * any unusual pause among those casts doubt.
 *
 * <p>A producer that was idle looks just like one that dropped its records, however often that
 * recurs. So only the settings of its time excuse a hole, and none does if the brokers have failed.
 */
final class PartitionHoles {
  /** Times that are closer make one step, so that a burst does not wipe out the usual pause. */
  private static final long SHORTEST_STEP_MS = 100;

  /** Ticks come about once a second, and one that is slow is no loss. */
  private static final long THREE_TICKS_MS = 3000;

  private final Offsets offsets;
  private final long latenessMs;
  private final LostTimes.Span overdue;
  private final List<LostTimes.Span> found = new ArrayList<>();
  private final SettingsByTime settings;
  private final long beginningMs;

  /** Whether no epoch has ended. A partition that is added after that begins with no loss. */
  private final boolean isSourceNew;

  /** Whether it has messages from before the cluster, though none that was read had a time. */
  private final boolean hasAnUnreadPast;

  private long ticksFromMs;
  private Rhythm rhythm;
  private int leaderEpoch;
  private long electedMs;

  /** See {@link #electedMs}. */
  PartitionHoles(LiveSource live, int partition, LostTimes.Span overdue, long electedMs) {
    Source source = live.context().source();
    settings = live.settings();
    offsets = live.offsets();
    this.overdue = overdue;
    this.electedMs = electedMs;
    rhythm = offsets.of(partition).rhythm();
    leaderEpoch = offsets.of(partition).leaderEpoch();
    latenessMs = live.latenessMs();
    beginningMs = source.times().startMs(live.context().firstEpoch());
    isSourceNew = live.sealedUntilMs() <= beginningMs;
    hasAnUnreadPast = offsets.of(partition).offset() > 0 && isSourceNew;
  }

  /** What follows was written under that leadership. */
  void noteLeader(int epoch) {
    electedMs = epoch == leaderEpoch ? electedMs : Long.MAX_VALUE;
    leaderEpoch = epoch;
  }

  /**
   * The first time that the partition reached under its last new leader, or 0. It is the greatest
   * of all while none has been reached.
   */
  long electedMs() {
    return electedMs;
  }

  /** A timestamp may be far older than its record, and then says nothing of when that was sent. */
  void wrote(long timeMs, long timestampMs, long nowMs) {
    long pauseMs = timeMs - rhythm.reachedMs();
    if (pauseMs >= SHORTEST_STEP_MS) {
      // Were a pause that is only excused taken for ordinary, it would hide those of outages.
      Source source = settings.at(rhythm.reachedMs());
      boolean isExtraordinary = isLong(pauseMs, source);
      long keptMs = source.requireKafka().maxOutageMs() + source.timing().retryMs();
      boolean wasSteady = rhythm.isSteady();
      boolean isLoss = rhythm.reachedMs() > 0 && leapsTo(timeMs);
      if (!isLoss && lacksTheFirstTicksBefore(timeMs)) {
        if (rhythm.reachedMs() > 0 || hasAnUnreadPast) {
          found.add(new LostTimes.Span(beginningMs, timeMs + latenessMs));
        } else if (isSourceNew) {
          ticksFromMs = timeMs + latenessMs;
        }
      }
      // Producers drop either the oldest of what they kept for the new leader, or the newest.
      if (!isLoss && !wasSteady && rhythm.reachedMs() - keptMs < electedMs) {
        doubtOverdueRecordsBefore(timeMs);
      }
      electedMs = Math.min(electedMs, timeMs);
      boolean isOrdinary = rhythm.reachedMs() > 0 && !isLoss && !isExtraordinary;
      long writtenMs = Rhythm.isLive(timestampMs, timeMs, latenessMs) ? timestampMs : nowMs;
      rhythm =
          rhythm
              .afterAPauseOf(isOrdinary ? pauseMs : 0)
              .afterAStepTo(timeMs, Rhythm.isLive(timeMs, writtenMs, latenessMs));
    }
  }

  /** With {@code "cut"}, a silence that is watched as it grows is idleness, and ends the run. */
  void wasIdleAt(long timeMs) {
    boolean wasSteady = rhythm.isSteady();
    if (timeMs > 0 && !leapsTo(timeMs) && !wasSteady) {
      // The writers' clock may lag, but nothing was written up to the present.
      doubtOverdueRecordsBefore(Math.max(timeMs, overdue.untilMs()));
    }
  }

  private boolean leapsTo(long timeMs) {
    long holeMs = timeMs - rhythm.reachedMs();
    Optional<LostTimes.Span> lost =
        skipsOverdueRecords(timeMs)
            ? Optional.of(new LostTimes.Span(rhythm.reachedMs(), timeMs))
            : unexcusedBefore(timeMs);
    // Records are out of order by up to the lateness, on either side.
    lost.ifPresent(
        it -> found.add(new LostTimes.Span(it.fromMs() - latenessMs, it.untilMs() + latenessMs)));
    boolean isLoss = lost.isPresent();
    if (isLoss || holeMs > Math.min(rhythm.slackMs(), Rhythm.STEADY_AFTER_MS)) {
      rhythm = rhythm.withoutItsRun();
    }
    return isLoss;
  }

  /** Of a hole that began before the cluster did, the rest counts. */
  private boolean lacksTheFirstTicksBefore(long timeMs) {
    Source.Kafka kafka = settings.at(beginningMs).requireKafka();
    return rhythm.reachedMs() < beginningMs
        && awaitsTicks(kafka)
        && timeMs - beginningMs > safeMs(kafka);
  }

  /** A change of settings within a hole excuses only its own side, and does not halve the hole. */
  private Optional<LostTimes.Span> unexcusedBefore(long timeMs) {
    List<Period> strict =
        settings
            .between(rhythm.reachedMs(), timeMs)
            .filter(
                it -> isLong(timeMs - rhythm.reachedMs(), it.source()) && !isExcused(it.source()))
            .toList();
    if (strict.isEmpty()) {
      return Optional.empty();
    }
    long fromMs = Math.max(rhythm.reachedMs(), strict.getFirst().fromMs());
    long untilMs = Math.min(timeMs, strict.getLast().untilMs());
    return Optional.of(new LostTimes.Span(fromMs, untilMs))
        .filter(_ -> strict.stream().anyMatch(it -> isLong(untilMs - fromMs, it.source())));
  }

  /** In a partition that is not steady, any silence may hide some that were dropped. */
  private void doubtOverdueRecordsBefore(long timeMs) {
    boolean hasTicks =
        settings.at(rhythm.reachedMs()).requireKafka().ticks() == Source.Ticks.WRITTEN;
    if (timeMs - rhythm.reachedMs() > (hasTicks ? rhythm : Rhythm.NONE).slackMs()
        && touchesOverdueRecords(timeMs)) {
      found.add(
          new LostTimes.Span(
              Math.max(rhythm.reachedMs(), overdue.fromMs()) - latenessMs,
              Math.min(timeMs, overdue.untilMs()) + latenessMs));
    }
  }

  private boolean isLong(long holeMs, Source source) {
    Source.Kafka kafka = source.requireKafka();
    // With ticks, it need not have been steady, nor on time.
    return (awaitsTicks(kafka) && rhythm.reachedMs() >= beginningMs)
        ? holeMs > safeMs(kafka)
        : rhythm.suggestsALoss(holeMs, safeMs(kafka));
  }

  private static long safeMs(Source.Kafka kafka) {
    return kafka.surelyKeptMs() > 0 ? kafka.surelyKeptMs() : THREE_TICKS_MS;
  }

  private static boolean awaitsTicks(Source.Kafka kafka) {
    return kafka.ticks() == Source.Ticks.WRITTEN && !kafka.cutsIdle();
  }

  private boolean isExcused(Source source) {
    Source.Kafka kafka = source.requireKafka();
    return switch (kafka.ticks()) {
      case WRITTEN -> false;
      case NONE -> true;
      case UNSTATED -> kafka.cutsIdle() && isTakenOver();
    };
  }

  private boolean skipsOverdueRecords(long timeMs) {
    return rhythm.isSteady()
        && timeMs - rhythm.reachedMs() > rhythm.slackMs()
        && touchesOverdueRecords(timeMs);
  }

  private boolean touchesOverdueRecords(long timeMs) {
    return overdue.untilMs() > 0
        && timeMs + latenessMs > overdue.fromMs()
        && rhythm.reachedMs() - latenessMs < overdue.untilMs();
  }

  /** A producer of records without keys fills one partition after another. */
  private boolean isTakenOver() {
    return offsets
        .rhythms()
        .mapToLong(other -> other.runFromMs() - rhythm.reachedMs())
        .anyMatch(afterMs -> afterMs > 0 && afterMs <= rhythm.slackMs());
  }

  Rhythm rhythm() {
    return rhythm;
  }

  /** If its very first record came long after the first epoch, until when some may lack. Or 0. */
  long ticksFromMs() {
    return ticksFromMs;
  }

  /** The times that must end as gaps. */
  List<LostTimes.Span> found() {
    return found;
  }
}
