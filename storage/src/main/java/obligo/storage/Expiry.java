package obligo.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;

/**
 * Says which verdicts are old enough to be deleted. A file of them is as old as its date says, and
 * the machine's clock may be wrong. So each file is given its date before it becomes part of the
 * archive, and no crash can leave a false one.
 */
@FunctionalInterface
public interface Expiry {
  /** The date of a file that was written while nobody could tell the time. It has no age yet. */
  FileTime UNDATED = FileTime.fromMillis(0);

  Expiry NEVER = () -> Instant.MIN;

  /** The time by which a verdict must have been logged to be deleted. */
  Instant instant();

  /**
   * Gives a file a date that is no earlier than the present, or else {@link #UNDATED}. By default
   * it keeps the machine's.
   */
  default void date(Path file) throws IOException {}
}
