package obligo.logic;

import static obligo.logic.Formula.Constant.FALSE;
import static obligo.logic.Formula.Constant.TRUE;
import static obligo.logic.Formula.Constant.UNKNOWN;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.IntUnaryOperator;
import obligo.logic.Formula.And;
import obligo.logic.Formula.At;
import obligo.logic.Formula.Constant;
import obligo.logic.Formula.Count;
import obligo.logic.Formula.From;
import obligo.logic.Formula.Holds;
import obligo.logic.Formula.Nodes;
import obligo.logic.Formula.Not;
import obligo.logic.Formula.Or;
import obligo.logic.Formula.Since;
import obligo.logic.Formula.Some;
import obligo.logic.Formula.Sometime;
import obligo.logic.Formula.Span;
import obligo.logic.Formula.Unless;
import obligo.logic.Formula.Until;

/**
 * Builds formulas, and simplifies them on the way. Every law used here holds in Kleene's logic, so
 * it changes neither a verdict nor the epoch at which that is decidable. "p or not p" stays.
 */
public final class Formulas {
  private Formulas() {}

  public static Formula count(int slot, long from, long to, long atLeast) {
    return atLeast <= 0 ? TRUE : new Count(slot, from, to, atLeast);
  }

  public static Formula nodes(int slot, boolean ofState, int among, long atLeast) {
    if (atLeast <= 0 || atLeast > among) {
      return atLeast <= 0 ? TRUE : FALSE;
    }
    return atLeast == 1 && !ofState
        ? count(slot, 0, 0, 1)
        : new Nodes(slot, ofState, among, (int) atLeast);
  }

  public static Formula not(Formula formula) {
    return switch (formula) {
      case Constant constant -> constant == UNKNOWN ? UNKNOWN : constant == TRUE ? FALSE : TRUE;
      case Not(var operand) -> operand;
      default -> new Not(formula);
    };
  }

  public static Formula and(Formula left, Formula right) {
    return and(List.of(left, right));
  }

  public static Formula and(List<Formula> operands) {
    return join(operands, FALSE);
  }

  public static Formula or(Formula left, Formula right) {
    return or(List.of(left, right));
  }

  public static Formula or(List<Formula> operands) {
    return join(operands, TRUE);
  }

  private static Formula join(List<Formula> operands, Constant decisive) {
    SequencedSet<Formula> flat = new LinkedHashSet<>();
    for (Formula operand : operands) {
      boolean sameKind = decisive == TRUE ? operand instanceof Or : operand instanceof And;
      flat.addAll(sameKind ? operand.operands() : List.of(operand));
    }
    if (flat.contains(decisive)) {
      return decisive;
    }
    flat.remove(not(decisive));
    if (flat.size() <= 1) {
      return flat.isEmpty() ? not(decisive) : flat.getFirst();
    }
    return decisive == TRUE ? new Or(List.copyOf(flat)) : new And(List.copyOf(flat));
  }

  public static Formula sometime(long from, long to, Formula operand) {
    // A window that lies wholly in the past can be empty, and then even "true" is not found in it.
    if ((from == 0 && to == 0) || operand == FALSE || (operand instanceof Constant && to >= 0)) {
      return operand;
    }
    // Two windows do not add up if the inner could look ahead from before the earliest epoch.
    return switch (operand) {
      case Or(var options) -> or(options.stream().map(each -> sometime(from, to, each)).toList());
      case Count inner when inner.atLeast() == 1 && (from >= 0 || inner.to() <= 0) ->
          count(inner.slot(), from + inner.from(), plus(to, inner.to()), 1);
      case Sometime inner when from >= 0 || inner.to() <= 0 ->
          new Sometime(from + inner.from(), plus(to, inner.to()), inner.operand());
      default -> new Sometime(from, to, operand);
    };
  }

  /** Both "always" and "historically". */
  public static Formula throughout(long from, long to, Formula operand) {
    return operand instanceof And(var all)
        ? and(all.stream().map(each -> throughout(from, to, each)).toList())
        : not(sometime(from, to, not(operand)));
  }

  public static Formula until(Formula hold, long from, long to, Formula goal) {
    return hold == TRUE || goal == FALSE || to == 0
        ? sometime(from, to, goal)
        : new Until(hold, from, to, goal);
  }

  public static Formula unless(Formula hold, Formula goal) {
    return goal == FALSE ? throughout(0, FOREVER, hold) : new Unless(hold, goal);
  }

  public static Formula since(Formula hold, long from, long to, Formula goal) {
    return hold == TRUE || goal == FALSE || to == 0
        ? sometime(-to, -from, goal)
        : new Since(hold, from, to, goal);
  }

  public static Formula at(long epoch, Formula operand) {
    return operand instanceof Constant || operand instanceof At ? operand : new At(epoch, operand);
  }

  /** The same formula over other slots. */
  public static Formula withSlots(Formula formula, IntUnaryOperator slots) {
    List<Formula> parts = formula.operands().stream().map(each -> withSlots(each, slots)).toList();
    return switch (formula) {
      case Constant _ -> formula;
      case Count(int slot, long from, long to, long atLeast) ->
          new Count(slots.applyAsInt(slot), from, to, atLeast);
      case Nodes(int slot, boolean ofState, int among, int atLeast) ->
          new Nodes(slots.applyAsInt(slot), ofState, among, atLeast);

      case Holds(int condition, var spans) ->
          new Holds(
              condition,
              spans.stream()
                  .map(span -> new Span(slots.applyAsInt(span.slot()), span.from(), span.to()))
                  .toList());
      case Some(int slot, long from, long to, int depth, boolean positioned, _) ->
          new Some(slots.applyAsInt(slot), from, to, depth, positioned, parts.getFirst());
      case From(int depth, _) -> new From(depth, parts.getFirst());
      case Not _ -> new Not(parts.getFirst());
      case And _ -> new And(parts);
      case Or _ -> new Or(parts);
      case Sometime(long from, long to, _) -> new Sometime(from, to, parts.getFirst());
      case Until(_, long from, long to, _) ->
          new Until(parts.getFirst(), from, to, parts.getLast());
      case Unless _ -> new Unless(parts.getFirst(), parts.getLast());
      case Since(_, long from, long to, _) ->
          new Since(parts.getFirst(), from, to, parts.getLast());
      case At(long epoch, _) -> new At(epoch, parts.getFirst());
    };
  }
}
