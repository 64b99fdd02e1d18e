package obligo.monitor.explain;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.List;
import java.util.stream.LongStream;
import obligo.monitor.logic.CoreFormula;

/**
 * How many epochs must pass, whatever happens, before a formula can be known to be true or false.
 */
final class EarliestDecision {
  private EarliestDecision() {}

  static long met(CoreFormula formula) {
    return known(formula, true);
  }

  private static long known(CoreFormula formula, boolean truth) {
    return switch (formula) {
      case CoreFormula.Truth given ->
          given == (truth ? CoreFormula.Truth.TRUE : CoreFormula.Truth.FALSE) ? 0 : FOREVER;
      case CoreFormula.Count count -> Math.max(0, truth ? count.from() : count.to());
      case CoreFormula.Nodes nodes -> Math.max(0, nodes.at());
      case CoreFormula.Since _ -> 0;
      case CoreFormula.Until(var sides, _, long from, long to) ->
          truth ? from : Math.min(known(sides.hold(), false), plus(to, known(sides.goal(), false)));
      case CoreFormula.Unless(var sides, long at) -> truth ? at : known(sides.hold(), false);
      case CoreFormula.Not(var literal) -> known(literal, !truth);
      case CoreFormula.And(var formulas) -> known(formulas, truth, truth);
      case CoreFormula.Or(var formulas) -> known(formulas, truth, !truth);
    };
  }

  private static long known(List<CoreFormula> formulas, boolean truth, boolean needsAll) {
    LongStream each = formulas.stream().mapToLong(formula -> known(formula, truth));
    return (needsAll ? each.max() : each.min()).orElseThrow();
  }
}
