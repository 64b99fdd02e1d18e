package obligo.monitor.obligation;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.plan.NodeSet;

/**
 * All that one monitor has heard of any node's gaps. It is shared by the monitor's sources, since
 * an obligation can move from one to another and must still be judged by the gaps in what it has
 * heard.
 */
public final class GapTable {
  private final Map<NodeSet, EpochSet> byGroup = new HashMap<>();
  private Map<Integer, Gaps> byNode = Map.of();

  /** The same as {@link #byNode}, for lookups. */
  private Gaps[] indexed = {};

  private int[] nodes = {};
  private long firstReadable;
  private boolean hasPast;
  private IntConsumer onRestate = _ -> {};

  /** Says whom to tell when a node's states have become known again after a gap. */
  public void onRestate(IntConsumer listener) {
    onRestate = listener;
  }

  /** Says that every node has a gap before epoch 0, of which none will tell. */
  public void addPast() {
    hasPast = true;
  }

  /** Whether even a node that is not among {@link #nodes} can have unknown states. */
  public boolean hasPast() {
    return hasPast;
  }

  public Gaps of(int node) {
    return node < indexed.length ? indexed[node] : Gaps.NONE;
  }

  /** The nodes that have any, in ascending order. The map is replaced whenever they change. */
  public Map<Integer, Gaps> all() {
    return byNode;
  }

  /** The first epoch that no node has said that it has dropped. */
  public long firstReadable() {
    return firstReadable;
  }

  /** The keys of {@link #all}. */
  public int[] nodes() {
    return nodes;
  }

  /** The epochs that may hide events at any of these nodes. */
  public EpochSet unknownEvents(NodeSet nodes) {
    if (indexed.length == 0 || nodes.size() == 1) {
      return of(nodes.get(0)).unknownEvents();
    }
    return byGroup.computeIfAbsent(
        nodes,
        _ ->
            nodes.stream()
                .mapToObj(node -> of(node).unknownEvents())
                .reduce(EpochSet.NONE, EpochSet::union));
  }

  public void add(int node, Gaps told) {
    Gaps all = of(node).union(told);
    if (!all.equals(of(node))) {
      boolean hasRestated = !all.restates().without(of(node).restates()).isEmpty();
      var changed = new TreeMap<>(byNode);
      changed.put(node, all);
      byNode = changed;
      nodes = changed.keySet().stream().mapToInt(Integer::intValue).toArray();
      int known = indexed.length;
      indexed = Arrays.copyOf(indexed, changed.lastKey() + 1);
      Arrays.fill(indexed, known, indexed.length, Gaps.NONE);
      indexed[node] = all;
      firstReadable = Math.max(firstReadable, all.firstReadable());
      byGroup.clear();
      if (hasRestated) {
        onRestate.accept(node);
      }
    }
  }
}
