package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Knowledge;
import obligo.monitor.logic.Sightings;
import obligo.monitor.logic.Witness;
import obligo.monitor.obligation.GapTable;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.StateValues;
import obligo.monitor.obligation.Status;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.AtomProbe;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Subformula;
import org.jspecify.annotations.Nullable;

/**
 * Shows one group's answers to progression, as a witness for each probe. It applies the tests that
 * are not part of a key, so one obligation serves rules that differ in them. Nothing is allocated
 * in the usual case: the witnesses are good only until the next group is shown.
 */
final class Answers implements Knowledge {
  /** A witness for one node, or for several whose answers need not be told apart. */
  static final class Testimony implements Witness {
    static final int SEVERAL = -1;

    private final Sightings sightings = new Sightings();
    private final Witness[] alone = {this};
    int node;
    private long through;
    private EpochSet gaps = EpochSet.NONE;

    @Override
    public long through() {
      return through;
    }

    @Override
    public EpochSet gaps() {
      return gaps;
    }

    @Override
    public Sightings sightings() {
      return sightings;
    }
  }

  private final GapTable gaps;
  private final DependencyIndex byJoin;
  private final List<Testimony> pool = new ArrayList<>();
  private final Int2ObjectMap<Testimony> byNode = new Int2ObjectLinkedOpenHashMap<>();

  private Witness[] @Nullable [] byProbe = new Witness[0][];
  private final IntArrayList shown = new IntArrayList();
  private int used;
  private @Nullable InstanceGroup group;
  private long firstRead;
  private long work;

  Answers(GapTable gaps, DependencyIndex byJoin) {
    this.byJoin = byJoin;
    this.gaps = gaps;
  }

  /** Turns to a group. Its matches before this epoch are left out. */
  void show(InstanceGroup next, long first) {
    for (int i = 0; i < shown.size(); i++) {
      byProbe[shown.getInt(i)] = null;
    }
    shown.clear();
    used = 0;
    group = next;
    firstRead = first;
    if (byProbe.length < next.plan.probes()) {
      byProbe = new Witness[next.plan.probes()][];
    }
  }

  /** A running count of the matches that it has read. */
  long work() {
    return work;
  }

  @Override
  public Witness[] witnesses(int probe) {
    Witness[] known = byProbe[probe];
    if (known == null) {
      InstanceGroup of = requireNonNull(group);
      known =
          switch (of.plan.probe(probe)) {
            case AtomProbe atom when atom.use().mostNodes() == 0 -> together(of, atom);
            case AtomProbe atom -> nodeByNode(of, atom);
            case Subformula part -> truthOf(of, part);
          };
      byProbe[probe] = known;
      shown.add(probe);
    }
    return known;
  }

  /** The epochs of which the group has all the matches of a join, from all its nodes. */
  EpochSet answeredEpochs(Join join) {
    long first = firstRead;
    long last = byJoin.first(join) == null ? -1 : FOREVER;
    for (Dependency each = byJoin.first(join); each != null; each = each.nextOfJoin) {
      first = Math.max(first, each.obligation.keptFrom);
      last = Math.min(last, Math.min(each.answeredAtRelease, each.obligation.through()));
    }
    return EpochSet.of(first, plus(last, 1));
  }

  /** How a subformula that travelled has ended, or {@code UNCHANGED} if no answer says so. */
  Status statusOf(Subformula part) {
    for (Dependency each = byJoin.first(part.join()); each != null; each = each.nextOfJoin) {
      if (each.obligation.truth.isTruth()) {
        return each.obligation.truth;
      }
    }
    return Status.UNCHANGED;
  }

  /** A count of events does not care which node had them, and needs the silence of all. */
  private Witness[] together(InstanceGroup of, AtomProbe probe) {
    Testimony all = take(Testimony.SEVERAL, FOREVER, EpochSet.NONE);
    int obligations = 0;
    for (Dependency each = byJoin.first(probe.join()); each != null; each = each.nextOfJoin) {
      OwnedObligation asked = each.obligation;
      all.node =
          ++obligations == 1 && asked.nodes().size() == 1
              ? asked.nodes().get(0)
              : Testimony.SEVERAL;
      all.through = Math.min(all.through, asked.through());
      all.gaps = all.gaps.union(gaps.unknownEvents(asked.nodes()));
      addEvents(of, probe, asked, all);
    }
    if (obligations == 0) {
      all.through = -1; // Only evidence asks about a join that its group no longer reads.
    }
    return all.alone;
  }

  /**
   * The nodes that have said nothing, have no gaps and keep in step are all alike. A claim counts
   * up to some n nodes, so n of those stand for them all.
   */
  private Witness[] nodeByNode(InstanceGroup of, AtomProbe probe) {
    List<Witness> witnesses = new ArrayList<>();
    for (Dependency each = byJoin.first(probe.join()); each != null; each = each.nextOfJoin) {
      OwnedObligation asked = each.obligation;
      NodeSet nodes = asked.nodes();
      byNode.clear();
      if (nodes.size() == 1) {
        testimonyOf(asked, nodes.get(0));
      } else {
        Watermarks told = asked.source() == null ? Watermarks.NONE : asked.source().watermarks();
        Arrays.stream(told.nodes())
            .filter(nodes::contains)
            .forEach(node -> testimonyOf(asked, node));
        gaps.all().keySet().stream()
            .filter(nodes::contains)
            .forEach(node -> testimonyOf(asked, node));
      }
      if (probe.index().ofState()) {
        addStates(probe, asked);
      } else {
        addEvents(of, probe, asked, null);
      }
      witnesses.addAll(byNode.values());
      Testimony others = take(Testimony.SEVERAL, asked.throughOfMost(), EpochSet.NONE);
      for (long i = Math.min(nodes.size() - byNode.size(), probe.use().mostNodes()); i > 0; i--) {
        witnesses.add(others);
      }
    }
    work += witnesses.size();
    return witnesses.isEmpty()
        ? take(Testimony.SEVERAL, -1, EpochSet.NONE).alone
        : witnesses.toArray(Witness[]::new);
  }

  /** See {@link Subformula} for how a truth is given. */
  private Witness[] truthOf(InstanceGroup of, Subformula part) {
    Testimony answer = take(Testimony.SEVERAL, -1, EpochSet.NONE);
    Status truth = statusOf(part);
    if (truth.isTruth()) {
      answer.through = FOREVER;
      answer.gaps = truth == Status.TRUE || truth == Status.FALSE ? EpochSet.NONE : EpochSet.ALL;
      if (truth == Status.TRUE) {
        answer.sightings.addEvents(of.anchor, part.id(), 1);
      }
    }
    return answer.alone;
  }

  /** Adds each match that passes the probe's tests to one witness, or else to its node's. */
  private void addEvents(
      InstanceGroup of, AtomProbe probe, OwnedObligation asked, @Nullable Testimony all) {
    Matches matches = asked.matches;
    if (matches == null) {
      return;
    }
    int slot = asked.template().slotOf(probe.index());
    long first = Math.max(firstRead, of.anchor + probe.use().first());
    long last = plus(of.anchor + of.span(), probe.use().last());
    work += matches.size();
    for (int i = 0; i < matches.size(); i++) {
      long epoch = matches.epoch(i);
      if (matches.slot(i) == slot
          && epoch >= first
          && epoch <= last
          && probe.accepts(matches.rows(), matches.rowAt(i), of.bindings)) {
        Testimony witness = all != null ? all : testimonyOf(asked, nodeOf(asked, i));
        witness.sightings.addEvents(epoch, probe.id(), matches.amount(i));
      }
    }
  }

  private void addStates(AtomProbe probe, OwnedObligation asked) {
    Matches matches = asked.matches;
    int slot = asked.template().slotOf(probe.index());
    for (int i = 0; matches != null && i < matches.size(); i++, work++) {
      if (matches.slot(i) == slot) {
        StateValues.gather(
            testimonyOf(asked, nodeOf(asked, i)).sightings,
            matches.epoch(i),
            probe.id(),
            matches.amount(i));
      }
    }
    for (Testimony each : byNode.values()) {
      StateValues.fillInDefaults(
          each.sightings, probe.id(), gaps.of(each.node).unknownStates(), asked.keptFrom);
    }
  }

  private static int nodeOf(OwnedObligation asked, int match) {
    return asked.nodes().size() == 1
        ? asked.nodes().get(0)
        : requireNonNull(asked.matches).node(match);
  }

  private Testimony testimonyOf(OwnedObligation asked, int node) {
    Testimony known = byNode.get(node);
    if (known == null) {
      known = take(node, asked.through(node), gaps.of(node).unknownEvents());
      byNode.put(node, known);
    }
    return known;
  }

  private Testimony take(int node, long through, EpochSet unknown) {
    if (used == pool.size()) {
      pool.add(new Testimony());
    }
    Testimony testimony = pool.get(used++);
    testimony.node = node;
    testimony.through = through;
    testimony.gaps = unknown;
    testimony.sightings.clear();
    return testimony;
  }
}
