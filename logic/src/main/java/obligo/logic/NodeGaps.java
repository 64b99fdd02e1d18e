package obligo.logic;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Every gap of a place's nodes, as stretches in each of which the same nodes have one. It leaves
 * nothing out. Many instances can share one, and each pays only for the stretches that its formula
 * walks, however many nodes they name.
 */
public final class NodeGaps {
  /** By their first epochs. None overlaps another, and two that touch name different nodes. */
  private final NavigableMap<Long, Stretch> stretches = new TreeMap<>();

  /** No stretch names another node. */
  private final BitSet named = new BitSet();

  /** Takes gaps in any order. They may overlap. */
  public void add(int node, long from, long to) {
    if (from > to) {
      return;
    }
    named.set(node);
    divideAt(from);
    divideAt(to + 1);
    for (long next = from; next <= to; ) {
      Stretch stretch = stretches.get(next);
      if (stretch == null) {
        Long later = stretches.higherKey(next);
        stretch = put(next, later == null ? to : Math.min(to, later - 1), new BitSet());
      }
      nodesOf(stretch).set(node);
      joinAt(next);
      next = stretch.to() + 1;
    }
    joinAt(to + 1);
  }

  /** Forgets the stretches that end before an epoch. */
  public void dropBefore(long epoch) {
    while (!stretches.isEmpty() && stretches.firstEntry().getValue().to() < epoch) {
      stretches.pollFirstEntry();
    }
  }

  public boolean hasAnyIn(long from, long to) {
    Map.Entry<Long, Stretch> last = stretches.floorEntry(to);
    return from <= to && last != null && last.getValue().to() >= from;
  }

  /** Those that reach into some epochs, whole and in ascending order. */
  Collection<Stretch> in(long from, long to) {
    if (!hasAnyIn(from, to)) {
      return List.of();
    }
    Stretch first = holding(from);
    return stretches.subMap(first == null ? from : first.from(), true, to, true).values();
  }

  /** The nodes that have a gap in some epochs. */
  BitSet nodesIn(long from, long to) {
    var nodes = new BitSet();
    for (var each = in(from, to).iterator(); each.hasNext() && !nodes.equals(named); ) {
      nodes.or(nodesOf(each.next()));
    }
    return nodes;
  }

  private @Nullable Stretch holding(long epoch) {
    Map.Entry<Long, Stretch> before = stretches.floorEntry(epoch);
    return before == null || before.getValue().to() < epoch ? null : before.getValue();
  }

  /** Both parts get new sets, so a stretch that a reader still holds stays true. */
  private void divideAt(long epoch) {
    Stretch whole = holding(epoch);
    if (whole != null && whole.from() < epoch) {
      var _ = put(whole.from(), epoch - 1, (BitSet) nodesOf(whole).clone());
      var _ = put(epoch, whole.to(), (BitSet) nodesOf(whole).clone());
    }
  }

  private void joinAt(long epoch) {
    Stretch before = holding(epoch - 1);
    Stretch after = stretches.get(epoch);
    if (before != null && after != null && nodesOf(before).equals(nodesOf(after))) {
      stretches.remove(epoch);
      var _ = put(before.from(), after.to(), nodesOf(before));
    }
  }

  private Stretch put(long from, long to, BitSet nodes) {
    var stretch = new Stretch(Facts.ANY_NODE, from, to, nodes);
    stretches.put(from, stretch);
    return stretch;
  }

  private static BitSet nodesOf(Stretch stretch) {
    return requireNonNull(stretch.several());
  }
}
