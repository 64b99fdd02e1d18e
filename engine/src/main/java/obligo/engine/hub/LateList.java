package obligo.engine.hub;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import obligo.protocol.Coverage;

/**
 * Gathers the late nodes of one batch after another, from legs that may each name them. While a
 * site is away that is done for a hundred nodes and thousands of batches in every round, so it
 * sorts nothing.
 */
final class LateList {
  private final BitSet nodes = new BitSet();
  private long[] epochs = {};

  /** The least epoch that a node is given counts. */
  void add(int node, long epoch) {
    epochs = LongArrays.grow(epochs, node + 1);
    epochs[node] = nodes.get(node) ? Math.min(epochs[node], epoch) : epoch;
    nodes.set(node);
  }

  /**
   * Empties it, and returns the nodes that are below {@code through}, in order. None is given less
   * than has been told of it.
   */
  List<Coverage.Late> take(Coverage told, long through) {
    List<Coverage.Late> before = told.late();
    List<Coverage.Late> late = new ArrayList<>(before.size());
    int next = 0;
    for (int node = nodes.nextSetBit(0); node >= 0; node = nodes.nextSetBit(node + 1)) {
      while (next < before.size() && before.get(next).node() < node) {
        next++;
      }
      Coverage.Late was =
          next < before.size() && before.get(next).node() == node ? before.get(next++) : null;
      long epoch = Math.max(epochs[node], was == null ? told.through() : was.through());
      if (epoch < through) {
        late.add(was != null && was.through() == epoch ? was : new Coverage.Late(node, epoch));
      }
    }
    nodes.clear();
    return late;
  }
}
