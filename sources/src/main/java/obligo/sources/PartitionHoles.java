package obligo.sources;

import java.util.ArrayList;
import java.util.List;

/**
 * Follows one partition's {@link Rhythm} through some more of its times. A producer sends its
 * records in order, and keeps them through a short outage. So only a longer hole casts doubt, and
 * what is missing in it will not come. But of a long outage it may drop only the oldest records, so
 * any unusual pause among those casts doubt.
 *
 * <p>A producer of records without keys fills one partition after another. So a hole casts no doubt
 * if another partition woke up just as this one fell silent. Nor does it if the partition's {@link
 * LongPauses} explain it, unless the brokers may have failed.
 */
final class PartitionHoles {
  /** Times that are closer make one step, so that a burst does not wipe out the usual pause. */
  private static final long SHORTEST_STEP_MS = 100;

  private final Offsets offsets;
  private final long safeMs;
  private final long latenessMs;
  private final LostTimes.Span overdue;
  private final List<LostTimes.Span> found = new ArrayList<>();
  private final Source.Ticks ticks;
  private Rhythm rhythm;
  private LongPauses pauses;

  PartitionHoles(
      Offsets offsets,
      int partition,
      Source.Kafka kafka,
      long latenessMs,
      LostTimes.Span overdue,
      LongPauses pauses) {
    this.pauses = pauses;
    ticks = kafka.ticks();
    this.offsets = offsets;
    this.overdue = overdue;
    rhythm = offsets.of(partition).rhythm();
    safeMs = kafka.maxOutageMs();
    this.latenessMs = latenessMs;
  }

  /** A timestamp may be far older than its record, and then says nothing of when that was sent. */
  void wrote(long timeMs, long timestampMs, long nowMs) {
    long pauseMs = timeMs - rhythm.reachedMs();
    if (pauseMs >= SHORTEST_STEP_MS) {
      // Were a pause that is only excused taken for ordinary, it would hide those of outages.
      boolean isExtraordinary = rhythm.suggestsALoss(pauseMs, safeMs) && isExpected(timeMs);
      boolean isOrdinary = rhythm.reachedMs() > 0 && !leapsTo(timeMs) && !isExtraordinary;
      if (rhythm.reachedMs() > 0 && pauseMs > safeMs && !touchesOverdueRecords(timeMs)) {
        pauses = pauses.and(rhythm.reachedMs(), timeMs);
      } else if (rhythm.reachedMs() > 0 && pauseMs <= safeMs) {
        pauses = pauses.afterWritingFor(pauseMs);
      }
      long writtenMs = Rhythm.isLive(timestampMs, timeMs, latenessMs) ? timestampMs : nowMs;
      rhythm =
          rhythm
              .afterAPauseOf(isOrdinary ? pauseMs : 0)
              .afterAStepTo(timeMs, Rhythm.isLive(timeMs, writtenMs, latenessMs));
    }
  }

  /** With {@code "cut"}, a silence that is watched as it grows is idleness, and ends the run. */
  void wasIdleAt(long timeMs) {
    var _ = leapsTo(timeMs);
  }

  private boolean leapsTo(long timeMs) {
    long holeMs = timeMs - rhythm.reachedMs();
    boolean isUnexpected = rhythm.suggestsALoss(holeMs, safeMs) && !isExpected(timeMs);
    boolean isLoss = (isUnexpected || skipsOverdueRecords(timeMs)) && !isTakenOver();
    if (isLoss) {
      // Records are out of order by up to the lateness, on either side.
      found.add(new LostTimes.Span(rhythm.reachedMs() - latenessMs, timeMs + latenessMs));
    }
    if (isLoss || holeMs > Math.min(rhythm.slackMs(), Rhythm.STEADY_AFTER_MS)) {
      rhythm = rhythm.withoutItsRun();
    }
    return isLoss;
  }

  private boolean isExpected(long timeMs) {
    return pauses.explain(rhythm.reachedMs(), timeMs, ticks);
  }

  private boolean skipsOverdueRecords(long timeMs) {
    return rhythm.isSteady()
        && timeMs - rhythm.reachedMs() > rhythm.slackMs()
        && touchesOverdueRecords(timeMs);
  }

  private boolean touchesOverdueRecords(long timeMs) {
    return timeMs + latenessMs > overdue.fromMs()
        && rhythm.reachedMs() - latenessMs < overdue.untilMs();
  }

  private boolean isTakenOver() {
    return offsets
        .rhythms()
        .mapToLong(other -> other.runFromMs() - rhythm.reachedMs())
        .anyMatch(afterMs -> afterMs > 0 && afterMs <= rhythm.slackMs());
  }

  Rhythm rhythm() {
    return rhythm;
  }

  LongPauses pauses() {
    return pauses;
  }

  /** The times that must end as gaps. */
  List<LostTimes.Span> found() {
    return found;
  }
}
