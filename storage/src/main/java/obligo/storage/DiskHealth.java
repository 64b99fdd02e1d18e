package obligo.storage;

import java.time.Duration;
import java.util.Optional;

/**
 * How a process's disk is doing.
 *
 * @param syncTime the median of the last few syncs
 * @param slow whether syncs take so long that a leader here would make verdicts late
 * @param full whether less than the reserve is free
 */
public record DiskHealth(Duration syncTime, boolean slow, long freeBytes, boolean full) {
  /** How long a sync takes, if that is too long. */
  public Optional<Duration> slowSync() {
    return slow ? Optional.of(syncTime) : Optional.empty();
  }
}
