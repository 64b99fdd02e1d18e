package obligo.node.host;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/**
 * The time by which a verdict must have been logged to be deleted for its age. Deleting cannot be
 * undone, so both this process's clock and most of its peers' must say that it is old.
 *
 * @param age zero if no verdict expires
 */
record VerdictExpiry(Duration age, AgreedClock agreed, InstantSource own) implements InstantSource {
  @Override
  public Instant instant() {
    return age.isZero() || !agreed.isChecked()
        ? Instant.MIN
        : Instant.ofEpochMilli(Math.min(own.millis(), agreed.nowMs())).minus(age);
  }
}
