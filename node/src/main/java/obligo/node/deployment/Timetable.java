package obligo.node.deployment;

import obligo.model.EpochOffset;

/**
 * Where a deployment's epochs begin, and when. No verdict depends on the time: it only bounds how
 * far a ledger may run ahead.
 *
 * @param firstEpoch where every node's first batch begins. It is fixed when the cluster is born
 * @param originMs when epoch 0 begins, or would have begun, in milliseconds since 1970
 * @param hasPast see {@link EpochOffset}. It is fixed at birth too, and false if a file leaves it
 *     out
 */
public record Timetable(long firstEpoch, long originMs, boolean hasPast) {
  public static final Timetable DEFAULT = new Timetable(0, 0, false);

  public EpochOffset offset() {
    return new EpochOffset(firstEpoch, hasPast);
  }

  public Timetable with(EpochOffset offset) {
    return new Timetable(offset.firstEpoch(), originMs, offset.hasPast());
  }

  /** This timetable, moved so that its first epoch is the one under way at that time. */
  public Timetable beginningAt(long nowMs, int epochMs) {
    return new Timetable(
        firstEpoch, (Math.floorDiv(nowMs, epochMs) - firstEpoch) * epochMs, hasPast);
  }

  /** The epoch that is under way at a time, and never one before the first. */
  public long epochAt(long nowMs, int epochMs) {
    return Math.max(firstEpoch, Math.floorDiv(nowMs - originMs, epochMs));
  }
}
