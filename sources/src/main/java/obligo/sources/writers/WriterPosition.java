package obligo.sources.writers;

import java.time.Instant;
import java.util.Optional;

/**
 * Where an exact writer goes on.
 *
 * @param next the number of its next post
 * @param untilNs that post may hold no record before this. It is 0 until the writer has stated one
 */
public record WriterPosition(long next, long untilNs, boolean hasEnded) {
  /** The time in ISO 8601. */
  public Optional<String> until() {
    return Optional.of(Instant.EPOCH.plusNanos(untilNs).toString()).filter(_ -> untilNs > 0);
  }
}
