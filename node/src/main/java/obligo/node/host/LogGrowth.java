package obligo.node.host;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Optional;
import obligo.storage.ReplicaStatus;
import obligo.storage.ReplicaStatus.Phase;

/** When a replica has seen its partition grow, since the log itself has no times of logging. */
public final class LogGrowth {
  private static final long STEP_MS = 1000;

  /** It looks every second, so a longer time between two looks was a pause. */
  private static final long LONGEST_LOOK_MS = 3000;

  /** Over a day of steady growth. */
  private static final int MOST_STEPS = 100_000;

  private static final int DROPPED_AT_ONCE = 1000;

  /** The steps in which the log grew, in ascending order. */
  private final LongArrayList steps = new LongArrayList();

  /** For each of those, the log's end before it did. These ascend too. */
  private final LongArrayList endsBefore = new LongArrayList();

  private long end = Long.MAX_VALUE;
  private long notedMs;

  /** When it last had all that was logged, or 0 until it has served. */
  private long upToDateMs;

  private long catchingUpUntilMs;

  /**
   * What a replica takes in before it serves may have been logged at any time, and what it takes in
   * after a pause or a cut, at any time since that began. A follower cannot see when it has caught
   * up, so it allows that as long again as it was away.
   */
  synchronized void note(ReplicaStatus status, long newEnd, long nowMs) {
    boolean isServing = status.serving();
    boolean isAway =
        upToDateMs > 0
            && (!isServing || status.leaderSeat().isEmpty() || nowMs - notedMs > LONGEST_LOOK_MS);
    if (isAway) {
      catchingUpUntilMs = nowMs + (nowMs - upToDateMs);
    }
    boolean isUpToDate =
        isServing && !isAway && (status.phase() == Phase.LEADING || nowMs >= catchingUpUntilMs);
    long step = (isUpToDate && upToDateMs == notedMs ? nowMs : upToDateMs) / STEP_MS;
    if (isServing && newEnd > end && comesLast(step, steps) && comesLast(end, endsBefore)) {
      steps.add(step);
      endsBefore.add(end);
    }
    notedMs = nowMs;
    if (isUpToDate) {
      upToDateMs = nowMs;
      catchingUpUntilMs = 0;
    }
    if (steps.size() > MOST_STEPS) {
      steps.removeElements(0, DROPPED_AT_ONCE);
      endsBefore.removeElements(0, DROPPED_AT_ONCE);
    }
    end = isServing ? newEnd : Long.MAX_VALUE;
  }

  /** Every verdict from this number on was logged since then. Earlier ones may have been. */
  public synchronized long firstLoggedSince(long timeMs) {
    int first = countBelow(Math.ceilDiv(timeMs, STEP_MS), steps);
    return first == steps.size() ? Long.MAX_VALUE : endsBefore.getLong(first);
  }

  /** A time before which that verdict was not logged, but for the second between two looks. */
  public synchronized Optional<Long> notLoggedBeforeMs(long verdict) {
    int last = countBelow(verdict + 1, endsBefore) - 1;
    return last < 0 ? Optional.empty() : Optional.of(steps.getLong(last) * STEP_MS);
  }

  private static boolean comesLast(long value, LongArrayList ascending) {
    return countBelow(value, ascending) == ascending.size();
  }

  private static int countBelow(long value, LongArrayList ascending) {
    int at = Arrays.binarySearch(ascending.elements(), 0, ascending.size(), value);
    return at < 0 ? -at - 1 : at;
  }
}
