package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.HashMap;
import java.util.Map;
import obligo.monitor.logic.CoreFormula.Truth;
import org.jspecify.annotations.Nullable;

/**
 * The truth of formulas in all epochs at once. Kleene's three values come from asking twice: where
 * a formula holds {@link Mode#SURELY}, and where it holds {@link Mode#POSSIBLY}.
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

  private record Asked(CoreFormula formula, Mode mode) {}

  /** What a timeline has in common with those that suppose a quiet future of it. */
  private static final class Shared {
    final Map<CoreFormula.Count, EpochSet> counted = new HashMap<>(4);
    @Nullable Timeline quietForEver;
    long work;
  }

  /** What it costs to work out any formula at all, beside its matches and its runs of epochs. */
  private static final int WORK_A_FORMULA = 8;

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

  /** For a rule's own formula, which unlike a residual does not repeat its literals. */
  public static Timeline forgetful(Knowledge knowledge) {
    Timeline timeline = new Timeline(knowledge);
    timeline.remembers = false;
    return timeline;
  }

  /** {@code UNKNOWN} here only means that it is not known yet. */
  Truth truthAt(CoreFormula formula, long epoch) {
    if (proves(formula, Truth.TRUE, epoch)) {
      return Truth.TRUE;
    }
    return proves(formula, Truth.FALSE, epoch) ? Truth.FALSE : Truth.UNKNOWN;
  }

  /** Whether the formula is known to be true, or known to be false, as the case may be. */
  boolean proves(CoreFormula formula, Truth truth, long epoch) {
    return truth == Truth.TRUE
        ? where(formula, Mode.SURELY).contains(epoch)
        : !where(formula, Mode.POSSIBLY).contains(epoch);
  }

  public EpochSet where(CoreFormula formula, Mode mode) {
    return switch (formula) {
      case CoreFormula.Nodes(int query, boolean ofState, long at, long least) when remembers ->
          remembered(new CoreFormula.Nodes(query, ofState, 0, least), mode).seenWithin(at, at);
      case CoreFormula.Until(var operands, long at, long from, long to) when remembers ->
          remembered(new CoreFormula.Until(operands, 0, from - at, plus(to, -at)), mode)
              .seenWithin(at, at);
      case CoreFormula.Unless(var operands, long at) when remembers ->
          remembered(new CoreFormula.Unless(operands, 0), mode).seenWithin(at, at);
      default -> workOut(formula, mode);
    };
  }

  /** A residual repeats the same literal at many epochs. */
  private EpochSet remembered(CoreFormula.TemporalLiteral literal, Mode mode) {
    Asked asked = new Asked(literal, mode);
    EpochSet epochs = known.get(asked);
    if (epochs == null) {
      epochs = workOut(literal, mode);
      known.put(asked, epochs);
    }
    return epochs;
  }

  private EpochSet workOut(CoreFormula formula, Mode mode) {
    EpochSet epochs = combine(formula, mode);
    shared.work += WORK_A_FORMULA + 2L * epochs.runs();
    return epochs;
  }

  private EpochSet combine(CoreFormula formula, Mode mode) {
    return switch (formula) {
      case Truth truth ->
          truth == Truth.TRUE || (truth == Truth.UNKNOWN && mode == Mode.POSSIBLY)
              ? EpochSet.ALL
              : EpochSet.NONE;
      case CoreFormula.Count count -> whereCounted(count, mode);
      case CoreFormula.Nodes(int query, boolean ofState, long at, long least) ->
          whereNodes(new CoreFormula.Nodes(query, ofState, 0, least), mode).seenWithin(at, at);
      case CoreFormula.Until(var operands, long at, long from, long to) ->
          where(operands.hold(), mode)
              .until(from - at, plus(to, -at), where(operands.goal(), mode))
              .seenWithin(at, at);
      case CoreFormula.Unless(var operands, long at) ->
          where(operands.hold(), mode).unless(where(operands.goal(), mode)).seenWithin(at, at);
      case CoreFormula.Since(var operands, long at, long from, long to) ->
          where(operands.hold(), mode)
              .since(from, to, where(operands.goal(), mode))
              .seenWithin(at, at);
      case CoreFormula.Not(var literal) -> where(literal, mode.opposite()).complement();
      case CoreFormula.And(var formulas) -> {
        EpochSet all = EpochSet.ALL;
        for (int i = 0; i < formulas.size() && !all.isEmpty(); i++) {
          all = all.intersection(where(formulas.get(i), mode));
        }
        yield all;
      }
      case CoreFormula.Or(var formulas) -> {
        EpochSet any = EpochSet.NONE;
        for (CoreFormula each : formulas) {
          any = any.union(where(each, mode));
        }
        yield any;
      }
    };
  }

  private EpochSet whereCounted(CoreFormula.Count count, Mode mode) {
    EpochSet surely =
        remembers ? shared.counted.computeIfAbsent(count, this::whereMatched) : whereMatched(count);
    if (mode == Mode.SURELY) {
      return surely;
    }
    EpochSet gaps = EpochSet.NONE;
    long firstOpen = FOREVER;
    for (NodeAnswer nodeAnswer : knowledge.nodeAnswers(count.query())) {

      firstOpen = Math.min(firstOpen, firstOpen(nodeAnswer));
      gaps = gaps.union(nodeAnswer.gaps());
    }

    EpochSet incomplete = gaps.union(EpochSet.of(firstOpen, FOREVER));
    return surely.union(incomplete.seenWithin(count.from(), count.to()));
  }

  private EpochSet whereMatched(CoreFormula.Count count) {
    return sumsOf(count.query()).whereWindowReaches(count.from(), count.to(), count.least());
  }

  /** How many events a query has matched in each epoch, at all its nodes. */
  EpochSums sumsOf(int query) {
    EpochSums seen = new EpochSums();
    for (NodeAnswer nodeAnswer : knowledge.nodeAnswers(query)) {
      seen.addAll(sums(nodeAnswer.series(), query));
    }
    return seen;
  }

  /**
   * A cached verdict tries many lengths of quiet. Each only moves the border between two results
   * that need working out once: that of endless quiet, and the actual one.
   */
  private EpochSet whereNodes(CoreFormula.Nodes nodes, Mode mode) {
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

  private EpochSet countNodes(CoreFormula.Nodes nodes, Mode mode) {
    EpochSums all = new EpochSums();
    for (NodeAnswer nodeAnswer : knowledge.nodeAnswers(nodes.query())) {
      EpochSums holding = new EpochSums();
      shared.work += 1 + 2L * nodeAnswer.series().size();

      if (nodes.ofState()) {
        coverState(nodeAnswer, mode, holding);
      } else {
        coverEvents(nodeAnswer, nodes.query(), mode, holding);
      }
      if (mode == Mode.POSSIBLY) {
        holding.cover(firstOpen(nodeAnswer), FOREVER);
      }
      all.addAll(holding);
    }
    return all.whereTotalReaches(nodes.least());
  }

  private void coverState(NodeAnswer nodeAnswer, Mode mode, EpochSums holding) {
    MatchSeries changes = nodeAnswer.series();
    for (int i = 0; i < changes.size(); i++) {
      int value = changes.amount(i);
      if (value == MatchSeries.ON || (value == MatchSeries.UNKNOWN && mode == Mode.POSSIBLY)) {
        long end = i + 1 < changes.size() ? changes.epoch(i + 1) : FOREVER;
        holding.cover(changes.epoch(i), Math.min(end, firstOpen(nodeAnswer)));
      }
    }
  }

  private void coverEvents(NodeAnswer nodeAnswer, int query, Mode mode, EpochSums holding) {
    EpochSet holds = mode == Mode.POSSIBLY ? nodeAnswer.gaps() : EpochSet.NONE;
    if (nodeAnswer.series().size() > 0) {
      holds = holds.union(sums(nodeAnswer.series(), query).whereWindowReaches(0, 0, 1));
    }
    for (int run = 0; run < holds.runs(); run++) {
      holding.cover(holds.start(run), Math.min(holds.end(run), firstOpen(nodeAnswer)));
    }
  }

  private EpochSums sums(MatchSeries series, int query) {
    EpochSums seen = new EpochSums();
    shared.work += 1 + series.size();
    for (int i = 0; i < series.size(); i++) {
      if (series.query(i) == query) {
        seen.add(series.epoch(i), series.amount(i));
      }
    }
    return seen;
  }

  private long firstOpen(NodeAnswer nodeAnswer) {
    return plus(Math.max(nodeAnswer.through(), quietThrough), 1);
  }
}
