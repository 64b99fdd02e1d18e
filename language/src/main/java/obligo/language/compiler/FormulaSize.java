package obligo.language.compiler;

import java.util.List;
import obligo.language.Formula;

/**
 * Measures what a formula costs to compile and to hold. Each atom counts once, and once more for
 * each temporal operator around it, because a monitor keeps a table of the atoms under each.
 */
final class FormulaSize {
  /** Room for 2,000 atoms side by side, or for a chain of 60 {@code until}s. */
  static final long MOST_FOR_A_RULE = 2_000;

  /** Every process holds the plan of every rule. Equal formulas share one, and count once. */
  static final long MOST_IN_ALL = 500_000;

  private FormulaSize() {}

  static long of(Formula formula) {
    return of(formula, 0);
  }

  private static long of(Formula formula, int depth) {
    return switch (formula) {
      case Formula.Atom _, Formula.Nodes _, Formula.Count _ -> 1L + depth;
      case Formula.Not(var operand) -> of(operand, depth);
      case Formula.And(var operands) -> of(operands, depth);
      case Formula.Or(var operands) -> of(operands, depth);
      case Formula.Implies(var premise, var conclusion) ->
          of(premise, depth) + of(conclusion, depth);
      case Formula.Eventually(_, var operand) -> of(operand, depth + 1);
      case Formula.Always(_, var operand) -> of(operand, depth + 1);
      case Formula.Once(_, var operand) -> of(operand, depth + 1);
      case Formula.Historically(_, var operand) -> of(operand, depth + 1);
      case Formula.Until(var hold, _, var goal) -> of(hold, depth + 1) + of(goal, depth + 1);
      case Formula.Unless(var hold, var goal) -> of(hold, depth + 1) + of(goal, depth + 1);
      case Formula.Since(var hold, _, var goal) -> of(hold, depth + 1) + of(goal, depth + 1);
    };
  }

  /** Operands that repeat are compiled once. */
  private static long of(List<Formula> formulas, int depth) {
    return formulas.stream().distinct().mapToLong(formula -> of(formula, depth)).sum();
  }
}
