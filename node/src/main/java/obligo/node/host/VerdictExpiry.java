package obligo.node.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import obligo.storage.Expiry;

/**
 * The time by which a verdict must have been logged to be deleted for its age. Deleting cannot be
 * undone, so both this process's clock and most of its peers' must say that it is old.
 *
 * @param age zero if no verdict expires
 */
record VerdictExpiry(Duration age, AgreedClock agreed, InstantSource own) implements Expiry {
  @Override
  public Instant instant() {
    return age.isZero() || !agreed.isChecked()
        ? Instant.MIN
        : Instant.ofEpochMilli(Math.min(own.millis(), agreed.nowMs())).minus(age);
  }

  /** For the same reason it goes by the later time. */
  @Override
  public void date(Path file) throws IOException {
    if (!age.isZero()) {
      Files.setLastModifiedTime(
          file,
          agreed.isChecked()
              ? FileTime.fromMillis(Math.max(own.millis(), agreed.laterMs()))
              : UNDATED);
    }
  }
}
