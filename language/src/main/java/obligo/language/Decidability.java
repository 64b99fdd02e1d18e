package obligo.language;

import static obligo.model.Epochs.FOREVER;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import obligo.model.Verdict;

/**
 * When an instance became decidable, for the verdicts where the formula alone says so. A broken
 * {@code eventually[0,30] p} was decidable after exactly 30 epochs; of a met one, only the events
 * can tell.
 */
public final class Decidability {
  private static final long ANY_TIME = -FOREVER;

  private Decidability() {}

  /** How many epochs after its own an instance with that verdict became decidable. */
  public static OptionalLong after(Formula formula, Verdict verdict) {
    long last = Math.max(0, horizon(formula));
    return verdict != Verdict.UNDECIDED
            && last < FOREVER / 2
            && Math.max(0, earliest(formula, verdict == Verdict.MET)) == last
        ? OptionalLong.of(last)
        : OptionalLong.empty();
  }

  /** The formula reads no epoch after this one. */
  public static long horizon(Formula formula) {
    return switch (formula) {
      case Formula.Atom _, Formula.Nodes _ -> 0;
      case Formula.Count count -> count.window().to();
      case Formula.Not(var operand) -> horizon(operand);
      case Formula.And(var operands) -> horizon(operands.toArray(Formula[]::new));
      case Formula.Or(var operands) -> horizon(operands.toArray(Formula[]::new));
      case Formula.Implies(var premise, var conclusion) -> horizon(premise, conclusion);
      case Formula.Eventually(var window, var operand) -> plus(window.to(), horizon(operand));
      case Formula.Always(var window, var operand) -> plus(window.to(), horizon(operand));
      case Formula.Once(_, var operand) -> horizon(operand);
      case Formula.Historically(_, var operand) -> horizon(operand);
      case Formula.Until(var hold, var window, var goal) -> plus(window.to(), horizon(hold, goal));
      case Formula.Unless _ -> FOREVER;
      case Formula.Since(var hold, _, var goal) -> horizon(hold, goal);
      case Formula.Constant _ -> 0;
      case Formula.Holds holds ->
          holds.aggregates().mapToLong(each -> each.window().to()).max().orElse(0);
      case Formula.Some some ->
          plus(Math.max(0, some.window().to()), Math.max(0, horizon(some.body())));
      case Formula.From(_, var operand) -> horizon(operand);
    };
  }

  private static long horizon(Formula... formulas) {
    return Stream.of(formulas).mapToLong(Decidability::horizon).max().orElse(0);
  }

  /** The formula cannot have that value before this epoch has ended. */
  private static long earliest(Formula formula, boolean value) {
    return switch (formula) {
      case Formula.Atom _, Formula.Nodes _ -> 0;
      case Formula.Count count ->
          boundsFromAbove(count.comparison(), value) ? count.window().to() : ANY_TIME;
      case Formula.Not(var operand) -> earliest(operand, !value);
      case Formula.And(var operands) -> earliest(operands, value, /* needsAll= */ value);
      case Formula.Or(var operands) -> earliest(operands, value, /* needsAll= */ !value);
      case Formula.Implies(var premise, var conclusion) ->
          earliest(new Formula.Or(List.of(new Formula.Not(premise), conclusion)), value);
      case Formula.Eventually(var window, var operand) ->
          plus(value ? window.from() : window.to(), earliest(operand, value));
      case Formula.Always(var window, var operand) ->
          plus(value ? window.to() : window.from(), earliest(operand, value));
      case Formula.Some some -> value ? ANY_TIME : some.window().to();
      default -> ANY_TIME;
    };
  }

  private static long earliest(List<Formula> operands, boolean value, boolean needsAll) {
    var each = operands.stream().mapToLong(operand -> earliest(operand, value));
    return (needsAll ? each.max() : each.min()).orElse(ANY_TIME);
  }

  /** Only a complete window shows that there were no more events than some number. */
  private static boolean boundsFromAbove(Comparison comparison, boolean value) {
    return comparison.holds(Long.MAX_VALUE, 0) != value;
  }

  private static long plus(long epochs, long more) {
    return Math.min(FOREVER, epochs + more);
  }
}
