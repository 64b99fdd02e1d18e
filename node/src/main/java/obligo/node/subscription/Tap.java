package obligo.node.subscription;

import java.io.IOException;
import java.util.OptionalLong;
import obligo.formats.VerdictFrame;
import obligo.formats.VerdictQuery;

/** One replica, as a place to read a partition from. */
@FunctionalInterface
public interface Tap {
  /**
   * Starts reading the query's partition.
   *
   * @throws IOException if this replica does not lead, or cannot be reached
   * @throws obligo.model.BadInput if no replica could answer this query
   */
  Frames open(VerdictQuery query) throws IOException;

  /** A partition's frames, in order. */
  interface Frames extends AutoCloseable {
    /** Returns or throws within a few seconds. The last frame is an {@link VerdictFrame.End}. */
    VerdictFrame next() throws IOException;

    /** Whether it has read more than it has returned, so that {@link #next} will not wait. */
    default boolean hasReady() {
      return false;
    }

    /** The epoch before which the partition says that it may lack verdicts. */
    default OptionalLong missingBefore() {
      return OptionalLong.empty();
    }

    @Override
    default void close() {}
  }
}
