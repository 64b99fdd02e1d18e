package obligo.logic;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.logic.Formula.And;
import obligo.logic.Formula.At;
import obligo.logic.Formula.Count;
import obligo.logic.Formula.Not;
import obligo.logic.Formula.Or;
import org.jspecify.annotations.Nullable;

/**
 * A part of a residual which says that a slot has a match, or has none, from an epoch on and within
 * so many more. Of two that differ only in that number, one implies the other.
 */
record Deadline(int slot, long epoch, long within, boolean isNegated) {
  private record Kind(int slot, long epoch, boolean isNegated) {}

  /** Null if the formula is anything else. */
  static @Nullable Deadline of(Formula formula) {
    Formula term = formula instanceof Not(var operand) ? operand : formula;
    return term instanceof At(long epoch, Count count) && count.from() == 0 && count.atLeast() == 1
        ? new Deadline(count.slot(), epoch, count.to(), formula instanceof Not)
        : null;
  }

  /** The same residual, in which each "and" and "or" has only one deadline of a kind. */
  static Formula withoutImplied(Formula formula) {
    if (formula instanceof Not(var operand)) {
      return Formulas.not(withoutImplied(operand));
    } else if (!(formula instanceof And || formula instanceof Or)) {
      return formula;
    }
    boolean isOr = formula instanceof Or;
    List<Formula> operands = new ArrayList<>();
    Map<Kind, Integer> places = new HashMap<>();
    for (Formula operand : formula.operands()) {
      Deadline deadline = of(operand);
      Integer place =
          deadline == null
              ? null
              : places.putIfAbsent(
                  new Kind(deadline.slot, deadline.epoch, deadline.isNegated), operands.size());
      Deadline rival = place == null ? null : of(operands.get(place));
      if (deadline == null || place == null || rival == null) {
        operands.add(withoutImplied(operand));
      } else if ((deadline.within > rival.within) == (isOr != deadline.isNegated)) {
        operands.set(place, operand);
      }
    }
    return isOr ? Formulas.or(operands) : Formulas.and(operands);
  }
}
