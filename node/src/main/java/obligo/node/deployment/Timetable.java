package obligo.node.deployment;

import obligo.model.EpochOffset;

/**
 * Where a deployment's epochs begin, and when. No verdict depends on the time: it only bounds how
 * far a ledger may run ahead.
 *
 * @param firstEpoch where every node's first batch begins. It is fixed when the cluster is born
 * @param originMs when epoch 0 begins, or would have begun, in milliseconds since 1970
 */
public record Timetable(long firstEpoch, long originMs) {
  public static final Timetable DEFAULT = new Timetable(0, 0);

  public EpochOffset offset() {
    return new EpochOffset(firstEpoch);
  }

  /** This timetable, moved so that its first epoch is the one under way at that time. */
  public Timetable beginningAt(long nowMs, int epochMs) {
    return new Timetable(firstEpoch, (Math.floorDiv(nowMs, epochMs) - firstEpoch) * epochMs);
  }

  /** The epoch that is under way at a time, and never one before the first. */
  public long epochAt(long nowMs, int epochMs) {
    return Math.max(firstEpoch, Math.floorDiv(nowMs - originMs, epochMs));
  }
}
