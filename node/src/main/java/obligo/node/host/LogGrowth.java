package obligo.node.host;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import obligo.storage.ReplicaStatus;
import obligo.storage.ReplicaStatus.Phase;

/** When a replica has seen its partition grow, since the log itself has no times of logging. */
public final class LogGrowth {
  private static final long STEP_MS = 10_000;

  /** It looks every second, so a longer time between two looks was a pause. */
  private static final long LONGEST_LOOK_MS = 3000;

  /** Over a day of steady growth. */
  private static final int MOST_STEPS = 10_000;

  /** The log's end before it grew, by the step in which it did. */
  private final NavigableMap<Long, Long> endsBefore = new TreeMap<>();

  /** The same the other way round. */
  private final NavigableMap<Long, Long> stepsFrom = new TreeMap<>();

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
    if (isServing && newEnd > end && endsBefore.putIfAbsent(step, end) == null) {
      stepsFrom.put(end, step);
    }
    notedMs = nowMs;
    if (isUpToDate) {
      upToDateMs = nowMs;
      catchingUpUntilMs = 0;
    }
    if (endsBefore.size() > MOST_STEPS) {
      stepsFrom.remove(endsBefore.pollFirstEntry().getValue());
    }
    end = isServing ? newEnd : Long.MAX_VALUE;
  }

  /** Every verdict from this number on was logged since then. Earlier ones may have been. */
  public synchronized long firstLoggedSince(long timeMs) {
    Map.Entry<Long, Long> first = endsBefore.ceilingEntry(Math.ceilDiv(timeMs, STEP_MS));
    return first == null ? Long.MAX_VALUE : first.getValue();
  }

  /** A time before which that verdict was not logged. It is in steps, so that replicas agree. */
  public synchronized Optional<Long> notLoggedBeforeMs(long verdict) {
    return Optional.ofNullable(stepsFrom.floorEntry(verdict)).map(it -> it.getValue() * STEP_MS);
  }
}
