package obligo.monitor.logic;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.LinkedHashMap;
import java.util.Map;
import obligo.monitor.logic.Timeline.Mode;

/**
 * Where the innermost literals of a formula have held, which is all that a {@link Timeline} needs.
 * It reads answers once, in the order of their epochs, so their matches can then be dropped. Its
 * size goes by how often those literals change, and not by the number of matches or of nodes.
 */
public final class LiteralHistory {
  private static final int BYTES_A_RUN = 2 * Long.BYTES;

  /** What the epochs that have been read say about one literal. */
  private static final class Known {
    EpochSet surely = EpochSet.NONE;

    /** Where a literal of nodes is unknown for good, or where a count's nodes have gaps. */
    EpochSet unknown = EpochSet.NONE;
  }

  /** A literal of nodes is kept as if it were about its own epoch. */
  private final Map<CoreFormula.TemporalLiteral, Known> literals = new LinkedHashMap<>();

  private final Map<CoreFormula.Count, SlidingCount> counts = new LinkedHashMap<>();
  private long next;

  /** Nobody will ask about an epoch whose truth depends on those before {@code first}. */
  public LiteralHistory(CoreFormula formula, long first) {
    next = first;
    collect(formula);
  }

  /** The first epoch that it has not read, or {@code FOREVER}. */
  public long next() {
    return next;
  }

  /**
   * Reads the epochs from {@link #next} up to and including this one. All nodes must have answered
   * for them. Returns its work, in the units of {@link Progression#work}.
   */
  public long read(Knowledge answers, long through) {
    if (through < next || next == FOREVER) {
      return 0;
    }
    EpochSet epochs = EpochSet.of(next, plus(through, 1));
    Timeline timeline = Timeline.forgetful(answers);
    literals.forEach(
        (literal, known) -> {
          EpochSet surely;
          EpochSet unknown = EpochSet.NONE;
          if (literal instanceof CoreFormula.Count count) {
            var holding = new EpochSet.Builder();
            SlidingCount sliding = requireNonNull(counts.get(count));
            timeline
                .sumsOf(count.query())
                .forEachIn(epochs, (epoch, amount) -> sliding.add(epoch, amount, holding));
            surely = holding.build();
            for (NodeAnswer each : answers.nodeAnswers(count.query())) {
              unknown = unknown.union(each.gaps());
            }
          } else {
            surely = timeline.where(literal, Mode.SURELY).intersection(epochs);
            unknown = timeline.where(literal, Mode.POSSIBLY).without(surely);
          }
          known.surely = known.surely.union(surely);
          known.unknown = known.unknown.union(unknown.intersection(epochs));
        });
    next = plus(through, 1);
    return timeline.work();
  }

  /** No formula will be judged at an epoch before this one, and none will read one. */
  public void forgetBefore(long epoch) {
    EpochSet kept = EpochSet.of(epoch, FOREVER);
    for (Known known : literals.values()) {
      known.surely = known.surely.intersection(kept);
      known.unknown = known.unknown.intersection(kept);
    }
  }

  /** What it takes of the heap. */
  public long bytes() {
    long runs =
        literals.values().stream()
            .mapToLong(known -> known.surely.runs() + known.unknown.runs())
            .sum();
    return BYTES_A_RUN * runs + counts.values().stream().mapToLong(SlidingCount::bytes).sum();
  }

  EpochSet where(CoreFormula.Count count, Mode mode) {
    return where(count, count.from(), count.to(), mode);
  }

  /** The literal must be about its own epoch. */
  EpochSet where(CoreFormula.Nodes nodes, Mode mode) {
    return where(nodes, 0, 0, mode);
  }

  private EpochSet where(CoreFormula.TemporalLiteral literal, long from, long to, Mode mode) {
    Known known = requireNonNull(literals.get(literal));
    return mode == Mode.SURELY
        ? known.surely
        : known.surely.union(known.unknown.union(EpochSet.of(next, FOREVER)).seenWithin(from, to));
  }

  private void collect(CoreFormula formula) {
    switch (formula) {
      case CoreFormula.Truth _ -> {}
      case CoreFormula.Count count -> {
        literals.put(count, new Known());
        counts.put(count, new SlidingCount(count));
      }
      case CoreFormula.Nodes(int query, boolean ofState, _, long least) ->
          literals.put(new CoreFormula.Nodes(query, ofState, 0, least), new Known());
      case CoreFormula.Future future -> collect(future.operands());
      case CoreFormula.Since since -> collect(since.operands());
      case CoreFormula.Not(var literal) -> collect(literal);
      case CoreFormula.And(var formulas) -> formulas.forEach(this::collect);
      case CoreFormula.Or(var formulas) -> formulas.forEach(this::collect);
    }
  }

  private void collect(Operands operands) {
    collect(operands.hold());
    collect(operands.goal());
  }
}
