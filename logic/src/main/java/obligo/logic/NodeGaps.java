package obligo.logic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Every gap of a place's nodes, as stretches in each of which the same nodes have one. It leaves
 * nothing out. Many instances can share one, and each pays for the stretches in its window, however
 * many nodes they name.
 */
public final class NodeGaps {
  /** Takes gaps in any order. They may overlap. */
  public static final class Builder {
    /**
     * By epoch, the nodes whose gaps begin there, and the complements of those whose have ended.
     */
    private final Long2ObjectMap<IntList> edges = new Long2ObjectOpenHashMap<>(2);

    private int nodeLimit;

    public void add(int node, long from, long to) {
      if (from <= to) {
        edges.computeIfAbsent(from, _ -> new IntArrayList()).add(node);
        edges.computeIfAbsent(to + 1, _ -> new IntArrayList()).add(~node);
        nodeLimit = Math.max(nodeLimit, node + 1);
      }
    }

    public NodeGaps build() {
      long[] epochs = edges.keySet().toLongArray();
      Arrays.sort(epochs);
      List<Stretch> stretches = new ArrayList<>();
      int[] open = new int[nodeLimit];
      var nodes = new BitSet();
      for (int at = 0; at + 1 < epochs.length; at++) {
        var next = (BitSet) nodes.clone();
        edges
            .get(epochs[at])
            .forEach(
                (int edge) -> {
                  int node = edge < 0 ? ~edge : edge;
                  open[node] += edge < 0 ? -1 : 1;
                  next.set(node, open[node] > 0);
                });
        if (!next.isEmpty()) {
          long from = next.equals(nodes) ? stretches.removeLast().from() : epochs[at];
          stretches.add(new Stretch(Facts.ANY_NODE, from, epochs[at + 1] - 1, next));
        }
        nodes = next;
      }
      return new NodeGaps(stretches);
    }
  }

  private static final Comparator<Stretch> BY_END = Comparator.comparingLong(Stretch::to);

  /** They ascend, and none overlaps another. */
  private final List<Stretch> stretches;

  private NodeGaps(List<Stretch> stretches) {
    this.stretches = stretches;
  }

  /** Gives what lies of them in some epochs. */
  void forEachIn(long from, long to, Consumer<Stretch> taker) {
    int at = Collections.binarySearch(stretches, new Stretch(Facts.ANY_NODE, from, from), BY_END);
    for (at = at < 0 ? -at - 1 : at;
        at < stretches.size() && stretches.get(at).from() <= to;
        at++) {
      taker.accept(stretches.get(at).within(from, to));
    }
  }
}
