package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.HashMap;
import java.util.Map;
import obligo.monitor.logic.Term.Truth;
import org.jspecify.annotations.Nullable;

/**
 * The truth of terms in all epochs at once. Kleene's three values come from asking twice: where a
 * term holds {@link Mode#SURELY}, and where it holds {@link Mode#POSSIBLY}.
 */
public final class Timeline {
  /** Which way to take what is unknown. */
  public enum Mode {
    SURELY,
    POSSIBLY;

    Mode opposite() {
      return this == SURELY ? POSSIBLY : SURELY;
    }
  }

  private record Asked(Term term, Mode mode) {}

  /** What a timeline has in common with those that suppose a quiet future of it. */
  private static final class Shared {
    final Map<Term.Count, EpochSet> counted = new HashMap<>(4);
    @Nullable Timeline quietForEver;
    long work;
  }

  /** What it costs to work out any term at all, beside its sightings and its runs of epochs. */
  private static final int WORK_A_TERM = 8;

  private final Map<Asked, EpochSet> known = new HashMap<>(4);
  private final Knowledge knowledge;
  private final long quietThrough;
  private final Timeline actual;
  private final Shared shared;
  private boolean remembers = true;

  public Timeline(Knowledge knowledge) {
    this.knowledge = knowledge;
    this.quietThrough = -1;
    this.actual = this;
    this.shared = new Shared();
  }

  private Timeline(Timeline actual, long quietThrough) {
    this.knowledge = actual.knowledge;
    this.quietThrough = quietThrough;
    this.actual = actual;
    this.shared = actual.shared;
  }

  /** Supposes that every node goes on to seal all epochs up to this one, with nothing to report. */
  Timeline quietThrough(long epoch) {
    return new Timeline(actual, epoch);
  }

  Knowledge knowledge() {
    return knowledge;
  }

  /** The work done so far, in the units of {@link Progression#work}. */
  public long work() {
    return shared.work;
  }

  /** For a rule's own term, which unlike a residual does not repeat its claims. */
  public static Timeline forgetful(Knowledge knowledge) {
    Timeline timeline = new Timeline(knowledge);
    timeline.remembers = false;
    return timeline;
  }

  /** {@code UNKNOWN} here only means that it is not known yet. */
  Truth truthAt(Term term, long epoch) {
    if (proves(term, Truth.TRUE, epoch)) {
      return Truth.TRUE;
    }
    return proves(term, Truth.FALSE, epoch) ? Truth.FALSE : Truth.UNKNOWN;
  }

  /** Whether the term is known to be true, or known to be false, as the case may be. */
  boolean proves(Term term, Truth truth, long epoch) {
    return truth == Truth.TRUE
        ? where(term, Mode.SURELY).contains(epoch)
        : !where(term, Mode.POSSIBLY).contains(epoch);
  }

  public EpochSet where(Term term, Mode mode) {
    return switch (term) {
      case Term.Nodes(int probe, boolean ofState, long at, long least) when remembers ->
          remembered(new Term.Nodes(probe, ofState, 0, least), mode).seenWithin(at, at);
      case Term.Until(var operands, long at, long from, long to) when remembers ->
          remembered(new Term.Until(operands, 0, from - at, plus(to, -at)), mode)
              .seenWithin(at, at);
      case Term.Unless(var operands, long at) when remembers ->
          remembered(new Term.Unless(operands, 0), mode).seenWithin(at, at);
      default -> workOut(term, mode);
    };
  }

  /** A residual repeats the same claim at many epochs. */
  private EpochSet remembered(Term.Claim claim, Mode mode) {
    Asked asked = new Asked(claim, mode);
    EpochSet epochs = known.get(asked);
    if (epochs == null) {
      epochs = workOut(claim, mode);
      known.put(asked, epochs);
    }
    return epochs;
  }

  private EpochSet workOut(Term term, Mode mode) {
    EpochSet epochs = combine(term, mode);
    shared.work += WORK_A_TERM + 2L * epochs.runs();
    return epochs;
  }

  private EpochSet combine(Term term, Mode mode) {
    return switch (term) {
      case Truth truth ->
          truth == Truth.TRUE || (truth == Truth.UNKNOWN && mode == Mode.POSSIBLY)
              ? EpochSet.ALL
              : EpochSet.NONE;
      case Term.Count count -> whereCounted(count, mode);
      case Term.Nodes(int probe, boolean ofState, long at, long least) ->
          whereNodes(new Term.Nodes(probe, ofState, 0, least), mode).seenWithin(at, at);
      case Term.Until(var operands, long at, long from, long to) ->
          where(operands.hold(), mode)
              .until(from - at, plus(to, -at), where(operands.goal(), mode))
              .seenWithin(at, at);
      case Term.Unless(var operands, long at) ->
          where(operands.hold(), mode).unless(where(operands.goal(), mode)).seenWithin(at, at);
      case Term.Since(var operands, long at, long from, long to) ->
          where(operands.hold(), mode)
              .since(from, to, where(operands.goal(), mode))
              .seenWithin(at, at);
      case Term.Not(var claim) -> where(claim, mode.opposite()).complement();
      case Term.And(var terms) -> {
        EpochSet all = EpochSet.ALL;
        for (int i = 0; i < terms.size() && !all.isEmpty(); i++) {
          all = all.intersection(where(terms.get(i), mode));
        }
        yield all;
      }
      case Term.Or(var terms) -> {
        EpochSet any = EpochSet.NONE;
        for (Term each : terms) {
          any = any.union(where(each, mode));
        }
        yield any;
      }
    };
  }

  private EpochSet whereCounted(Term.Count count, Mode mode) {
    EpochSet surely =
        remembers ? shared.counted.computeIfAbsent(count, this::whereSighted) : whereSighted(count);
    if (mode == Mode.SURELY) {
      return surely;
    }
    EpochSet gaps = EpochSet.NONE;
    long firstOpen = FOREVER;
    for (Witness witness : knowledge.witnesses(count.probe())) {

      firstOpen = Math.min(firstOpen, firstOpen(witness));
      gaps = gaps.union(witness.gaps());
    }

    EpochSet incomplete = gaps.union(EpochSet.of(firstOpen, FOREVER));
    return surely.union(incomplete.seenWithin(count.from(), count.to()));
  }

  private EpochSet whereSighted(Term.Count count) {
    Tally seen = new Tally();
    for (Witness witness : knowledge.witnesses(count.probe())) {
      seen.addAll(tally(witness.sightings(), count.probe()));
    }
    return seen.whereWindowReaches(count.from(), count.to(), count.least());
  }

  /**
   * A forecast tries many lengths of quiet. Each only moves the border between two results that
   * need working out once: that of endless quiet, and the actual one.
   */
  private EpochSet whereNodes(Term.Nodes nodes, Mode mode) {
    if (quietThrough < 0 || quietThrough >= FOREVER) {
      return countNodes(nodes, mode);
    }
    if (shared.quietForEver == null) {
      shared.quietForEver = quietThrough(FOREVER);
    }
    EpochSet quiet = EpochSet.of(0, quietThrough + 1);
    return shared
        .quietForEver
        .where(nodes, mode)
        .intersection(quiet)
        .union(actual.where(nodes, mode).without(quiet));
  }

  private EpochSet countNodes(Term.Nodes nodes, Mode mode) {
    Tally all = new Tally();
    for (Witness witness : knowledge.witnesses(nodes.probe())) {
      Tally holding = new Tally();
      shared.work += 1 + 2L * witness.sightings().size();

      if (nodes.ofState()) {
        coverState(witness, mode, holding);
      } else {
        coverEvents(witness, nodes.probe(), mode, holding);
      }
      if (mode == Mode.POSSIBLY) {
        holding.cover(firstOpen(witness), FOREVER);
      }
      all.addAll(holding);
    }
    return all.whereTotalReaches(nodes.least());
  }

  private void coverState(Witness witness, Mode mode, Tally holding) {
    Sightings changes = witness.sightings();
    for (int i = 0; i < changes.size(); i++) {
      int value = changes.amount(i);
      if (value == Sightings.ON || (value == Sightings.UNKNOWN && mode == Mode.POSSIBLY)) {
        long end = i + 1 < changes.size() ? changes.epoch(i + 1) : FOREVER;
        holding.cover(changes.epoch(i), Math.min(end, firstOpen(witness)));
      }
    }
  }

  private void coverEvents(Witness witness, int probe, Mode mode, Tally holding) {
    EpochSet holds = mode == Mode.POSSIBLY ? witness.gaps() : EpochSet.NONE;
    if (witness.sightings().size() > 0) {
      holds = holds.union(tally(witness.sightings(), probe).whereWindowReaches(0, 0, 1));
    }
    for (int run = 0; run < holds.runs(); run++) {
      holding.cover(holds.start(run), Math.min(holds.end(run), firstOpen(witness)));
    }
  }

  private Tally tally(Sightings sightings, int probe) {
    Tally seen = new Tally();
    shared.work += 1 + sightings.size();
    for (int i = 0; i < sightings.size(); i++) {
      if (sightings.probe(i) == probe) {
        seen.add(sightings.epoch(i), sightings.amount(i));
      }
    }
    return seen;
  }

  private long firstOpen(Witness witness) {
    return plus(Math.max(witness.through(), quietThrough), 1);
  }
}
