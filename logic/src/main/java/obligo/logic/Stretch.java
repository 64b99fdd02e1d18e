package obligo.logic;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive epochs, both ends included, of one node, of {@link #EVERY_NODE} of a place, or of
 * several.
 *
 * @param several only its {@link NodeGaps} changes it. The node is then {@link Facts#ANY_NODE}, so
 *     a reader that does not look here takes the stretch to be of more nodes, and never of fewer
 */
record Stretch(int node, long from, long to, @Nullable BitSet several) {
  static final int EVERY_NODE = -2;

  Stretch(int node, long from, long to) {
    this(node, from, to, null);
  }

  boolean meets(long first, long last) {
    return from <= last && to >= first;
  }

  boolean holds(int member, long epoch) {
    return meets(epoch, epoch)
        && (several == null ? node < 0 || node == member : several.get(member));
  }

  /** What lies of it in some epochs, which may be nothing. */
  Stretch within(long first, long last) {
    return new Stretch(node, Math.max(from, first), Math.min(to, last), several);
  }

  /** In ascending order. */
  IntStream nodes() {
    return several == null ? IntStream.of(node) : several.stream();
  }
}
