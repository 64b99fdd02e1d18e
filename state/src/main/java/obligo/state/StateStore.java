package obligo.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One node's tables, as its monitor sees them. The monitor's thread makes all calls. Reads answer
 * at once, so the caller bounds how many it makes in a step. A store that cannot be read or written
 * throws, and never answers as if a row were absent.
 */
public interface StateStore {
  byte @Nullable [] get(Table table, byte[] key);

  /** The first rows from one key up to another, which is left out: as many as the limit allows. */
  List<Row> scan(Table table, byte[] from, byte[] end, int limit);

  /** False only if no key of a table {@linkplain Table#isByDigest by digest} begins so. */
  boolean mayHave(long digest);

  /** A running count of the time that reads have waited for a disk. */
  default long nanosWaited() {
    return 0;
  }

  /**
   * Saves all of the changes or none, and later runs {@code whenSaved} on the monitor's thread.
   * Until then a read may see them or not, and a crash may lose them. It is an error to commit
   * again before that, or to add to the changes.
   */
  void commit(Changes changes, Runnable whenSaved);
}
