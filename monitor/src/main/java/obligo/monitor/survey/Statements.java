package obligo.monitor.survey;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;
import obligo.language.Place;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Knowledge;
import obligo.monitor.logic.Operands;
import obligo.monitor.logic.Sightings;
import obligo.monitor.logic.Term;
import obligo.monitor.logic.Terms;
import obligo.monitor.logic.Witness;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Probe;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.StandingProbes;
import org.jspecify.annotations.Nullable;

/**
 * What an owner has heard of the probes that its rules read, under one version.
 *
 * <p>Most nodes have nothing to say of most probes, and matter only by how far they have come. A
 * claim about n nodes is possible once n are unheard, so of those only the n slowest are called as
 * witnesses. Every term has the truth that it would have with them all.
 */
public final class Statements implements Knowledge {
  /** With two, a group can still be told from a single node. */
  private static final int LEAST_WITNESSES = 2;

  /** One probe, and the nodes that have said something of it in particular. */
  private static final class Matter {
    final Probe probe;
    final SortedMap<Integer, Sightings> byNode = new TreeMap<>();
    int slowestNeeded = LEAST_WITNESSES;

    /** They serve until other nodes must be called. */
    Witness @Nullable [] called;

    Matter(Probe probe) {
      this.probe = probe;
    }

    boolean ofState() {
      return probe.target() instanceof Probe.StateKey;
    }
  }

  /** A node with gaps, and the value of each state that it has said nothing else of. */
  private static final class Blemish {
    final Sightings states = new Sightings();
    EpochSet gaps = EpochSet.NONE;
  }

  private record Slowest(String place, int count) {}

  private record Stragglers(List<Integer> members, List<Integer> slowest) {}

  private static final Blemish NO_BLEMISH = new Blemish();

  private final Plan plan;
  private final long[] marks;
  private final Int2ObjectMap<Matter> byProbe = new Int2ObjectOpenHashMap<>();
  private final Map<Integer, Blemish> blemishes = new TreeMap<>();
  private final Map<Slowest, Stragglers> slowest = new HashMap<>();
  private boolean marksMoved;
  private long size;
  private long firstKept;

  /**
   * Knows nothing yet of the epochs from {@code first} on, and cannot be asked about earlier ones.
   */
  Statements(Plan plan, List<RulePlan> rules, int nodes, long first) {
    this.plan = plan;
    marks = new long[nodes];
    Arrays.fill(marks, first - 1);
    rules.forEach(rule -> provideFor(rule.term()));
  }

  public int nodes() {
    return marks.length;
  }

  /** About how many sightings it holds. */
  long size() {
    return size;
  }

  long firstKept() {
    return firstKept;
  }

  /** The node's progress mark. */
  public long mark(int node) {
    return marks[node];
  }

  @Override
  public Witness[] witnesses(int probe) {
    if (marksMoved) {
      marksMoved = false;
      if (!slowest.entrySet().stream().allMatch(this::stillHolds)) {
        dismissAll();
      }
    }
    Matter matter = Objects.requireNonNull(byProbe.get(probe));
    if (matter.called == null) {
      matter.called = call(matter);
    }
    return matter.called;
  }

  /** Drops what cannot matter from this epoch on. */
  public void forgetBefore(long epoch) {
    firstKept = epoch;
    size = 0;
    dismissAll();
    for (Blemish blemish : blemishes.values()) {
      blemish.gaps = blemish.gaps.intersection(EpochSet.of(epoch, FOREVER));
      blemish.states.forgetBefore(epoch, true);
    }
    blemishes.values().removeIf(blemish -> blemish.gaps.isEmpty() && blemish.states.size() == 0);
    for (Matter matter : byProbe.values()) {
      matter.byNode.values().forEach(each -> each.forgetBefore(epoch, matter.ofState()));
      matter
          .byNode
          .entrySet()
          .removeIf(each -> each.getValue().size() == 0 && !blemishes.containsKey(each.getKey()));
      size += matter.byNode.values().stream().mapToLong(Sightings::size).sum();
    }
  }

  int[] probes() {
    return byProbe.keySet().intStream().sorted().toArray();
  }

  void add(int node, Instalment instalment) {
    marksMoved = true;
    if (!instalment.gaps().isEmpty()) {
      Blemish blemish = blemishes.computeIfAbsent(node, _ -> new Blemish());
      blemish.gaps = blemish.gaps.union(instalment.gaps());
      dismissAll();
    }
    for (DiaryEntry entry : instalment.entriesAfter(marks[node])) {
      add(node, entry);
    }
    marks[node] = Math.max(marks[node], instalment.mark());
  }

  private void add(int node, DiaryEntry entry) {
    Matter matter = byProbe.get(entry.probe());
    if (entry.isReset()) {
      reset(node, entry.epoch(), entry.amount());
    } else if (matter != null && StandingProbes.looksAt(matter.probe, node)) {
      size++;
      matter.called = null;
      Sightings sightings = matter.byNode.computeIfAbsent(node, _ -> usual(matter, node));
      if (matter.ofState()) {
        sightings.setState(entry.epoch(), entry.probe(), entry.amount());
      } else {
        sightings.addEvents(entry.epoch(), entry.probe(), entry.amount());
      }
    }
  }

  private void reset(int node, long epoch, int value) {
    dismissAll();
    if (value != Sightings.OFF || blemishes.containsKey(node)) {
      blemishes.computeIfAbsent(node, _ -> new Blemish()).states.setState(epoch, 0, value);
    }
    for (Matter matter : byProbe.values()) {
      Sightings sightings = matter.ofState() ? matter.byNode.get(node) : null;
      if (sightings != null) {
        sightings.setState(epoch, matter.probe.id(), value);
      }
    }
  }

  /**
   * What holds of a probe at a node that has said nothing of it. It is a copy, since sightings must
   * name their probe.
   */
  private Sightings usual(Matter matter, int node) {
    Sightings usual =
        matter.ofState() ? blemishes.getOrDefault(node, NO_BLEMISH).states : Sightings.NONE;
    Sightings copy = new Sightings();
    for (int i = 0; i < usual.size(); i++) {
      copy.setState(usual.epoch(i), matter.probe.id(), usual.amount(i));
    }
    return copy;
  }

  private boolean stillHolds(Map.Entry<Slowest, Stragglers> known) {
    return known
        .getValue()
        .slowest
        .equals(slowestOf(known.getValue().members, known.getKey().count));
  }

  /** Whoever has been called has a place in {@link #slowest}. */
  private void dismissAll() {
    if (!slowest.isEmpty()) {
      slowest.clear();
      byProbe.values().forEach(matter -> matter.called = null);
    }
  }

  private Witness[] call(Matter matter) {
    Place.Named place = (Place.Named) matter.probe.strand().place();
    List<Integer> nodes = new ArrayList<>(matter.byNode.keySet());
    blemishes.keySet().stream()
        .filter(node -> StandingProbes.looksAt(matter.probe, node))
        .forEach(nodes::add);
    nodes.addAll(
        slowest.computeIfAbsent(
                new Slowest(place.name(), matter.slowestNeeded),
                _ ->
                    new Stragglers(
                        place.members(), slowestOf(place.members(), matter.slowestNeeded)))
            .slowest);
    return nodes.stream()
        .sorted()
        .distinct()
        .map(
            node ->
                new Statement(
                    node,
                    this,
                    blemishes.getOrDefault(node, NO_BLEMISH).gaps,
                    matter.byNode.containsKey(node)
                        ? matter.byNode.get(node)
                        : usual(matter, node)))
        .toArray(Witness[]::new);
  }

  private List<Integer> slowestOf(List<Integer> members, int count) {
    var furthestFirst = new PriorityQueue<Integer>(Comparator.comparingLong(node -> -marks[node]));
    for (Integer node : members) {
      if (furthestFirst.size() < count) {
        furthestFirst.add(node);
      } else if (marks[node] < marks[furthestFirst.element()]) {
        furthestFirst.remove();
        furthestFirst.add(node);
      }
    }
    return furthestFirst.stream().sorted().toList();
  }

  private void provideFor(Term term) {
    Terms.mapClaims(
        term,
        claim -> {
          switch (claim) {
            case Term.Count count -> provideFor(count.probe(), 1);
            case Term.Nodes nodes -> provideFor(nodes.probe(), nodes.least());
            case Term.Future future -> provideFor(future.operands());
            case Term.Since since -> provideFor(since.operands());
          }
          return claim;
        });
  }

  private void provideFor(Operands operands) {
    provideFor(operands.hold());
    provideFor(operands.goal());
  }

  private void provideFor(int probe, long nodes) {
    Matter matter = byProbe.computeIfAbsent(probe, _ -> new Matter(plan.probes().get(probe)));
    matter.slowestNeeded = Math.clamp(nodes, matter.slowestNeeded, Integer.MAX_VALUE);
  }
}
