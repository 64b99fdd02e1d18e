package obligo.monitor.plan;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The nodes that an obligation is about, by their numbers. It is immutable and never empty. */
public final class NodeSet {
  private final int[] nodes;
  private final int hash;

  // Copies, which spare most readers a look at the array.
  private final int size;
  private final int first;

  /** A bit for each member, if there are several. */
  private final long[] members;

  private NodeSet(int[] nodes) {
    this.nodes = nodes;
    this.size = nodes.length;
    this.first = nodes[0];
    this.hash = Arrays.hashCode(nodes);
    this.members = new long[size == 1 ? 0 : nodes[size - 1] / Long.SIZE + 1];
    for (int i = 0; size > 1 && i < size; i++) {
      members[nodes[i] / Long.SIZE] |= 1L << nodes[i];
    }
  }

  /** Takes the numbers in ascending order. */
  public static NodeSet of(int... nodes) {
    if (nodes.length == 0) {
      throw new IllegalArgumentException("A set of nodes cannot be empty");
    }
    return new NodeSet(nodes.clone());
  }

  /** A set of one for each node of a cluster, at the place of its number. */
  public static NodeSet[] singletons(int nodes) {
    return IntStream.range(0, nodes).mapToObj(NodeSet::of).toArray(NodeSet[]::new);
  }

  public int size() {
    return size;
  }

  public int get(int i) {
    return i == 0 ? first : nodes[i];
  }

  public boolean contains(int node) {
    return size == 1
        ? first == node
        : node >>> 6 < members.length && (members[node >>> 6] >>> node & 1) != 0;
  }

  public IntStream stream() {
    return Arrays.stream(nodes);
  }

  public NodeSet union(NodeSet other) {
    var all = BitSet.valueOf(members);
    all.or(BitSet.valueOf(other.members));
    all.set(first);
    all.set(other.first);
    return new NodeSet(all.stream().toArray());
  }

  /** Those that pass a test, or null if none does. */
  public @Nullable NodeSet filter(IntPredicate test) {
    int[] kept = stream().filter(test).toArray();
    return kept.length == 0 ? null : kept.length == nodes.length ? this : new NodeSet(kept);
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof NodeSet that && hash == that.hash && Arrays.equals(nodes, that.nodes));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return Arrays.toString(nodes);
  }
}
