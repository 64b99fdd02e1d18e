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
      case Formula.Atom _, Formula.Nodes _, Formula.Count _, Formula.Constant _ -> 1L + depth;
      case Formula.Holds holds -> Math.max(1, holds.aggregates().count()) * (1 + depth);
      case Formula.And(var operands) -> of(operands, depth);
      case Formula.Or(var operands) -> of(operands, depth);
      default -> {
        boolean temporal = !(formula instanceof Formula.Not || formula instanceof Formula.Implies);
        long size = 0;
        for (Formula operand : formula.operands()) {
          size += of(operand, temporal ? depth + 1 : depth);
        }
        yield size;
      }
    };
  }

  /** Operands that repeat are compiled once. */
  private static long of(List<Formula> formulas, int depth) {
    return formulas.stream().distinct().mapToLong(formula -> of(formula, depth)).sum();
  }
}
