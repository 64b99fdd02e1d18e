package obligo.monitor.plan;

import static obligo.model.Epochs.plus;

import java.util.ArrayList;
import java.util.List;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.Operands;

/** Walks a formula, and says for each of its atoms which epochs it is read in. */
final class Reads {
  /**
   * One use of a query. Its epochs count from the instance's own.
   *
   * @param due the first epoch whose watermark can make this literal false anywhere
   * @param outermost whether the literal is judged once, and not under a temporal operator
   */
  record Read(
      int query, long first, long last, long due, long least, boolean byNode, boolean outermost) {}

  private final List<Read> found = new ArrayList<>();

  private Reads() {}

  static List<Read> of(CoreFormula formula) {
    var reads = new Reads();
    reads.visit(formula, 0, 0, true);
    return reads.found;
  }

  /** The formula is judged in the epochs from {@code first} to {@code last}. */
  private void visit(CoreFormula formula, long first, long last, boolean outermost) {
    switch (formula) {
      case CoreFormula.Truth _ -> {}
      case CoreFormula.Count(int query, long from, long to, long least) ->
          found.add(
              new Read(
                  query, first + from, plus(last, to), plus(first, to), least, false, outermost));
      case CoreFormula.Nodes(int query, _, long at, long least) ->
          found.add(
              new Read(query, first + at, plus(last, at), first + at, least, true, outermost));
      case CoreFormula.Future future ->
          visit(future.operands(), first + future.at(), plus(last, future.to()));
      case CoreFormula.Since(var sides, long at, _, long to) ->
          visit(sides, first + at - to, plus(last, at));
      case CoreFormula.Not(var literal) -> visit(literal, first, last, outermost);
      case CoreFormula.And(var formulas) ->
          formulas.forEach(each -> visit(each, first, last, outermost));
      case CoreFormula.Or(var formulas) ->
          formulas.forEach(each -> visit(each, first, last, outermost));
    }
  }

  private void visit(Operands sides, long first, long last) {
    visit(sides.hold(), first, last, false);
    visit(sides.goal(), first, last, false);
  }
}
