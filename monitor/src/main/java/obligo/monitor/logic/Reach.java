package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.List;
import java.util.function.IntConsumer;

/**
 * The epochs that a formula can read, counted from the one at which it is judged.
 *
 * @param span the most epochs by which its bounded windows, taken together, can carry the effect of
 *     a change in either direction
 */
public record Reach(long first, long last, long span) {
  private static final Reach NOTHING = new Reach(FOREVER, -FOREVER, 0);

  public static Reach of(CoreFormula formula) {
    return switch (formula) {
      case CoreFormula.Truth _ -> NOTHING;
      case CoreFormula.Count count -> window(count.from(), count.to());
      case CoreFormula.Nodes nodes -> window(nodes.at(), nodes.at());
      case CoreFormula.Future future ->
          future.operands().reach().across(window(future.at(), future.to()));
      case CoreFormula.Since since ->
          since.operands().reach().across(window(since.at() - since.to(), since.at()));
      case CoreFormula.Not(var literal) -> of(literal);
      case CoreFormula.And(var formulas) -> of(formulas);
      case CoreFormula.Or(var formulas) -> of(formulas);
    };
  }

  /** The {@link #first} of a literal's reach, with nothing allocated for an until. */
  static long first(CoreFormula.TemporalLiteral literal) {
    return literal instanceof CoreFormula.Future future
        ? Math.min(future.operands().reach().first, 0) + future.at()
        : of(literal).first;
  }

  static Reach of(List<CoreFormula> formulas) {
    Reach all = NOTHING;
    for (CoreFormula formula : formulas) {
      Reach one = of(formula);
      all =
          new Reach(
              Math.min(all.first, one.first),
              Math.max(all.last, one.last),
              Math.max(all.span, one.span));
    }
    return all;
  }

  /** Visits every query that a formula reads, some perhaps more than once. */
  public static void queries(CoreFormula formula, IntConsumer visitor) {
    switch (formula) {
      case CoreFormula.Truth _ -> {}
      case CoreFormula.Count count -> visitor.accept(count.query());
      case CoreFormula.Nodes nodes -> visitor.accept(nodes.query());
      case CoreFormula.Future future -> future.operands().forEachQuery(visitor);
      case CoreFormula.Since since -> since.operands().forEachQuery(visitor);
      case CoreFormula.Not(var literal) -> queries(literal, visitor);
      case CoreFormula.And(var formulas) -> formulas.forEach(each -> queries(each, visitor));
      case CoreFormula.Or(var formulas) -> formulas.forEach(each -> queries(each, visitor));
    }
  }

  public boolean bounded() {
    return last < FOREVER;
  }

  private static Reach window(long from, long to) {
    return new Reach(from, to, Math.abs(from) + (to < FOREVER ? Math.abs(to) : 0));
  }

  /** The epochs at which operands are judged count as read, since a negative one is left out. */
  private Reach across(Reach window) {
    return new Reach(
        Math.min(first, 0) + window.first, plus(last, window.last), span + window.span);
  }
}
