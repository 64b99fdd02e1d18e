package obligo.monitor.plan;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;
import static obligo.monitor.logic.Formulas.and;
import static obligo.monitor.logic.Formulas.not;
import static obligo.monitor.logic.Formulas.or;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import obligo.language.BasicForms;
import obligo.language.Comparison;
import obligo.language.Formula;
import obligo.language.Window;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.CoreFormula.Count;
import obligo.monitor.logic.CoreFormula.Truth;
import obligo.monitor.logic.Formulas;
import obligo.monitor.logic.Operands;

/**
 * Rewrites one formula in the core language. In the result, a query's number is that of an atom.
 */
final class Lowering {
  private final List<Formula.Atom> atoms = new ArrayList<>();

  Formula.Atom atom(int number) {
    return atoms.get(number);
  }

  CoreFormula lower(Formula formula) {
    return switch (formula) {
      case Formula.EventAtom atom -> new Count(number(atom), 0, 0, 1);
      case Formula.StateAtom atom -> new CoreFormula.Nodes(number(atom), true, 0, 1);
      case Formula.Nodes(var atom, var comparison, long bound) ->
          compare(
              comparison,
              bound,
              n -> new CoreFormula.Nodes(number(atom), atom instanceof Formula.StateAtom, 0, n));
      case Formula.Count(var window, var atom, var comparison, long bound) ->
          compare(comparison, bound, n -> new Count(number(atom), window.from(), window.to(), n));
      case Formula.Not(var operand) -> not(lower(operand));
      case Formula.And(var operands) -> and(operands.stream().map(this::lower).toList());
      case Formula.Or(var operands) -> or(operands.stream().map(this::lower).toList());
      case Formula.Implies(var premise, var conclusion) ->
          or(not(lower(premise)), lower(conclusion));
      case Formula.Eventually(var window, var operand) -> eventually(window, lower(operand));
      case Formula.Always(var window, var operand) -> always(window, lower(operand));
      case Formula.Once(var window, var operand) -> once(window, lower(operand));
      case Formula.Historically(var window, var operand) -> not(once(window, not(lower(operand))));
      case Formula.Until(var hold, var window, var goal) -> until(lower(hold), window, lower(goal));
      case Formula.Since(var hold, var window, var goal) -> since(lower(hold), window, lower(goal));
      case Formula.Unless(var hold, var goal) ->
          new CoreFormula.Unless(new Operands(lower(hold), lower(goal)), 0);
      default -> throw BasicForms.unexpected(formula);
    };
  }

  /** Every comparison is made of "at least", and Kleene logic gives it the same three values. */
  private static CoreFormula compare(
      Comparison comparison, long bound, LongFunction<CoreFormula> literal) {
    long clamped = Math.clamp(bound, -1, FOREVER);
    CoreFormula reached = clamped <= 0 ? Truth.TRUE : literal.apply(clamped);
    CoreFormula passed = clamped < 0 ? Truth.TRUE : literal.apply(clamped + 1);
    return switch (comparison) {
      case AT_LEAST -> reached;
      case GREATER -> passed;
      case LESS -> not(reached);
      case AT_MOST -> not(passed);
      case EQUAL -> and(reached, not(passed));
      case NOT_EQUAL -> or(not(reached), passed);
    };
  }

  private static CoreFormula always(Window window, CoreFormula operand) {
    return not(eventually(window, not(operand)));
  }

  /** "Eventually some event" is a count, which needs only the first match and no timeline. */
  private static CoreFormula eventually(Window window, CoreFormula operand) {
    return switch (operand) {
      case CoreFormula _ when window.from() == window.to() ->
          Formulas.later(operand, window.from());
      case CoreFormula.Or(var cores) ->
          or(cores.stream().map(core -> eventually(window, core)).toList());
      case Count(int atom, long from, long to, long least) when least == 1 ->
          new Count(atom, from + window.from(), plus(to, window.to()), 1);
      default -> until(Truth.TRUE, window, operand);
    };
  }

  private static CoreFormula once(Window window, CoreFormula operand) {
    return switch (operand) {
      case CoreFormula.Or(var cores) -> or(cores.stream().map(core -> once(window, core)).toList());
      case Count(int atom, long from, long to, long least) when least == 1 && to <= 0 ->
          new Count(atom, from - window.to(), to - window.from(), 1);
      default -> since(Truth.TRUE, window, operand);
    };
  }

  private static CoreFormula until(CoreFormula hold, Window window, CoreFormula goal) {
    return new CoreFormula.Until(new Operands(hold, goal), 0, window.from(), window.to());
  }

  private static CoreFormula since(CoreFormula hold, Window window, CoreFormula goal) {
    return new CoreFormula.Since(new Operands(hold, goal), 0, window.from(), window.to());
  }

  private int number(Formula.Atom atom) {
    if (!atoms.contains(atom)) {
      atoms.add(atom);
    }
    return atoms.indexOf(atom);
  }
}
