package obligo.monitor.plan;

import java.util.function.IntPredicate;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.Operands;

/**
 * The truths that a formula might be proved to have while some of its queries get no answer. It
 * errs towards saying that it might.
 */
record Provable(boolean isTrue, boolean isFalse) {
  private static final Provable NEITHER = new Provable(false, false);
  private static final Provable EITHER = new Provable(true, true);

  /**
   * Whether the formula can be neither met nor broken without an answer to one of these queries.
   */
  static boolean needs(CoreFormula formula, IntPredicate queries) {
    return without(queries, formula).equals(NEITHER);
  }

  private static Provable without(IntPredicate silent, CoreFormula formula) {
    return switch (formula) {
      case CoreFormula.Truth truth ->
          new Provable(truth == CoreFormula.Truth.TRUE, truth == CoreFormula.Truth.FALSE);
      case CoreFormula.Count count -> silent.test(count.query()) ? NEITHER : EITHER;
      case CoreFormula.Nodes nodes ->
          silent.test(nodes.query()) && nodes.least() == 1 ? NEITHER : EITHER;
      case CoreFormula.Not(var literal) -> without(silent, literal).negated();
      case CoreFormula.And(var all) ->
          all.stream().map(each -> without(silent, each)).reduce(Provable::and).orElse(EITHER);
      case CoreFormula.Or(var any) ->
          any.stream().map(each -> without(silent, each)).reduce(Provable::or).orElse(EITHER);
      case CoreFormula.Until until -> reaching(silent, until.operands());
      case CoreFormula.Since since -> reaching(silent, since.operands());
      case CoreFormula.Unless(var sides, _) ->
          without(silent, sides.hold()).or(without(silent, sides.goal()));
    };
  }

  /** It is true only if its goal is. It is false if its goal never is, or its hold fails first. */
  private static Provable reaching(IntPredicate silent, Operands sides) {
    Provable goal = without(silent, sides.goal());
    return new Provable(goal.isTrue, goal.isFalse || without(silent, sides.hold()).isFalse);
  }

  private Provable negated() {
    return new Provable(/* isTrue= */ isFalse, /* isFalse= */ isTrue);
  }

  private Provable and(Provable other) {
    return new Provable(isTrue && other.isTrue, isFalse || other.isFalse);
  }

  private Provable or(Provable other) {
    return negated().and(other.negated()).negated();
  }
}
