package obligo.node.deployment;

import java.time.Duration;
import java.util.Optional;
import obligo.model.BadInput;
import obligo.model.EpochOffset;
import obligo.model.EpochTimes;

/**
 * Where a deployment's epochs begin, and when. Sources place events by it. For a ledger, the time
 * only bounds how far it may run ahead.
 *
 * @param firstEpoch where every node's first batch begins. It is fixed when the cluster is born
 * @param originMs when epoch 0 begins, or would have begun, in milliseconds since 1970
 * @param hasPast see {@link EpochOffset}. It is fixed at birth too, and false if a file leaves it
 *     out
 * @param noHistory whether it has sources and was given no first epoch. Its writers were then not
 *     asked for what happened before those first served. It is false if a file leaves it out
 */
public record Timetable(long firstEpoch, long originMs, boolean hasPast, boolean noHistory) {
  public static final Timetable DEFAULT = new Timetable(0, 0, false);

  public Timetable(long firstEpoch, long originMs, boolean hasPast) {
    this(firstEpoch, originMs, hasPast, false);
  }

  public EpochOffset offset() {
    return new EpochOffset(firstEpoch, hasPast);
  }

  public Timetable with(EpochOffset offset) {
    return new Timetable(offset.firstEpoch(), originMs, offset.hasPast(), noHistory);
  }

  /** This timetable, moved so that its first epoch is the one under way at that time. */
  public Timetable beginningAt(long nowMs, long epochMs) {
    return new Timetable(
        firstEpoch, (Math.floorDiv(nowMs, epochMs) - firstEpoch) * epochMs, hasPast);
  }

  /** With sources, an epoch's number is its time, and the first is the present one by default. */
  public Timetable forSources(long nowMs, EpochTimes times) {
    long first = firstEpoch == 0 ? times.epochAt(nowMs) : firstEpoch;
    if (first > times.epochAt(nowMs)) {
      throw new BadInput("the first epoch would begin in the future, at " + times.start(first));
    }
    return new Timetable(first, times.originMs(), hasPast, firstEpoch == 0);
  }

  /**
   * Present if epochs count from 1970: with sources, or a first epoch that was given as a time. An
   * earlier release moved the origin by the moments that the cluster's birth took.
   */
  public Optional<EpochTimes> timesOfDay(long epochMs) {
    boolean isUnix =
        Math.abs(originMs) <= 60_000 + epochMs
            && firstEpoch > Duration.ofDays(365).toMillis() / epochMs;
    return isUnix ? Optional.of(new EpochTimes(0, epochMs)) : Optional.empty();
  }

  /** The epoch that is under way at a time, and never one before the first. */
  public long epochAt(long nowMs, long epochMs) {
    return Math.max(firstEpoch, Math.floorDiv(nowMs - originMs, epochMs));
  }
}
