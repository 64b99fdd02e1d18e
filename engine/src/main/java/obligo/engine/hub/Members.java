package obligo.engine.hub;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/** The nodes of a place. A hub has one object for each place, so it equals only itself. */
final class Members {
  /** Finds a place by its array, without reading that each time. */
  static final class Directory {
    /** The arrays of sessions that have ended would else stay for ever. */
    private static final int MOST_ARRAYS = 1 << 17;

    private final Map<IntList, Members> byNodes = new HashMap<>();
    private final IdentityHashMap<int[], Members> byArray = new IdentityHashMap<>();

    Members of(int[] nodes) {
      Members known = byArray.get(nodes);
      if (known == null) {
        if (byArray.size() == MOST_ARRAYS) {
          byArray.clear();
        }
        int next = byNodes.size();
        known = byNodes.computeIfAbsent(IntList.of(nodes), _ -> new Members(next, nodes));
        byArray.put(nodes, known);
      }
      return known;
    }
  }

  /** Places are numbered from 0. */
  final int number;

  final int[] nodes;
  private final BitSet set = new BitSet();

  private Members(int number, int[] nodes) {
    this.number = number;
    this.nodes = nodes;
    for (int node : nodes) {
      set.set(node);
    }
  }

  boolean has(int node) {
    return set.get(node);
  }
}
