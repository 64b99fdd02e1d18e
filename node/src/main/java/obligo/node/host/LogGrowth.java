package obligo.node.host;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** When a replica has seen its partition grow, since the log itself has no times of logging. */
public final class LogGrowth {
  private static final long STEP_MS = 10_000;

  /** Over a day of steady growth. */
  private static final int MOST_STEPS = 10_000;

  /** The log's end before it grew, by the step in which it did. */
  private final NavigableMap<Long, Long> endsBefore = new TreeMap<>();

  /** The same the other way round. */
  private final NavigableMap<Long, Long> stepsFrom = new TreeMap<>();

  private long end = Long.MAX_VALUE;

  /** What a replica takes in before it serves may have been logged at any time. */
  synchronized void note(boolean isServing, long newEnd, long nowMs) {
    if (isServing && newEnd > end && endsBefore.putIfAbsent(nowMs / STEP_MS, end) == null) {
      stepsFrom.put(end, nowMs / STEP_MS);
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
