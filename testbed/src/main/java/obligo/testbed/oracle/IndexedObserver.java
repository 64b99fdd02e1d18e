package obligo.testbed.oracle;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import obligo.language.Comparison;
import obligo.language.Formula;
import obligo.model.Epochs;
import obligo.testbed.oracle.EventQuery.Matches;

/**
 * Observes a trace through its indexes, with time counted in epochs. It is tested against {@link
 * Observer}, which reads like the definition.
 */
final class IndexedObserver implements Observations {
  private final IndexedTrace trace;
  private final Function<Formula.Atom, List<Matches>> search;
  private final IdentityHashMap<Formula.Atom, List<Matches>> searches = new IdentityHashMap<>(4);

  /** For each state atom and node, whether each event of the key turned it on, by position. */
  private final IdentityHashMap<Formula.Atom, Int2ObjectMap<NavigableMap<Long, Boolean>>> changes =
      new IdentityHashMap<>(1);

  /** The search gives an event atom's matches, or those that turn a state on and then off. */
  IndexedObserver(IndexedTrace trace, Function<Formula.Atom, List<Matches>> search) {
    this.trace = trace;
    this.search = search;
  }

  @Override
  public long atom(Formula.Atom atom, long epoch) {
    if (atom instanceof Formula.StateAtom) {
      return stateNodes(atom, epoch, Comparison.AT_LEAST, 1);
    }
    Matches matches = matchesOf(atom).getFirst();
    boolean seen = matches.find(epoch, epoch, _ -> true) >= 0;
    return seen || matches.place().isComplete(epoch, epoch)
        ? Certainty.of(seen, epoch)
        : Certainty.UNKNOWN;
  }

  @Override
  public long nodes(Formula.Nodes nodes, long epoch) {
    if (nodes.atom() instanceof Formula.StateAtom) {
      return stateNodes(nodes.atom(), epoch, nodes.comparison(), nodes.bound());
    }
    Matches matches = matchesOf(nodes.atom()).getFirst();
    var seenAt = new IntOpenHashSet(2);
    matches.forEach(epoch, epoch, row -> seenAt.add(matches.table().nodeOf(row)));
    long unknown = matches.place().incompleteNodes(epoch);
    if (unknown > 0) {
      unknown -= seenAt.intStream().map(it -> trace.coverageOf(it).incompleteNodes(epoch)).sum();
    }
    return compare(seenAt.size(), unknown, nodes.comparison(), nodes.bound(), epoch);
  }

  @Override
  public long count(Formula.Count count, long epoch) {
    Comparison comparison = count.comparison();
    long bound = count.bound();
    long first = Math.max(0, epoch + count.window().from());
    long last = epoch + count.window().to();
    if (last < 0) {
      return Certainty.of(comparison.holds(0, bound), -1);
    }
    // From this many events on, further ones change nothing.
    long enough =
        comparison.holds(bound, bound) == comparison.holds(bound + 1, bound) ? bound : bound + 1;
    long[] seen = {0};
    Matches matches = matchesOf(count.atom()).getFirst();
    int row = matches.find(first, last, _ -> ++seen[0] == enough);
    boolean holds = comparison.holds(seen[0], bound);
    if (row >= 0) {
      return Certainty.of(holds, matches.table().epochOf(row));
    }
    return matches.place().isComplete(first, last) ? Certainty.of(holds, last) : Certainty.UNKNOWN;
  }

  private long stateNodes(Formula.Atom atom, long epoch, Comparison comparison, long bound) {
    long on = 0;
    long unknown = matchesOf(atom).getFirst().place().nodesAfterGap(epoch);
    for (var ofNode : changes.computeIfAbsent(atom, this::findChanges).int2ObjectEntrySet()) {
      Coverage node = trace.coverageOf(ofNode.getIntKey());
      var latest = ofNode.getValue().lowerEntry(startOf(epoch + 1));
      if (latest != null && latest.getKey() >= startOf(node.statesFrom(epoch))) {
        on += latest.getValue() ? 1 : 0;
        unknown -= node.nodesAfterGap(epoch);
      }
    }
    return compare(on, unknown, comparison, bound, epoch);
  }

  private long startOf(long epoch) {
    return EventTable.position(Math.min(epoch, trace.epochs()), 0, 0);
  }

  private Int2ObjectMap<NavigableMap<Long, Boolean>> findChanges(Formula.Atom atom) {
    Int2ObjectMap<NavigableMap<Long, Boolean>> byNode = new Int2ObjectOpenHashMap<>(2);
    addChanges(matchesOf(atom).getFirst(), true, byNode);
    addChanges(matchesOf(atom).getLast(), false, byNode);
    return byNode;
  }

  private static void addChanges(
      Matches matches, boolean on, Int2ObjectMap<NavigableMap<Long, Boolean>> byNode) {
    EventTable table = matches.table();
    matches.forEach(
        0,
        Epochs.MAX,
        row ->
            byNode
                .computeIfAbsent(table.nodeOf(row), _ -> new TreeMap<>())
                .put(table.positionOf(row), on));
  }

  private static long compare(
      long least, long unknown, Comparison comparison, long bound, long epoch) {
    long most = least + unknown;
    boolean holds = comparison.holds(least, bound);
    return holds == comparison.holds(most, bound)
            && holds == comparison.holds(Math.clamp(bound, least, most), bound)
        ? Certainty.of(holds, epoch)
        : Certainty.UNKNOWN;
  }

  private List<Matches> matchesOf(Formula.Atom atom) {
    return searches.computeIfAbsent(atom, search);
  }
}
