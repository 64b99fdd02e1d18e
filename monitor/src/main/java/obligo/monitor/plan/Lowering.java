package obligo.monitor.plan;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;
import static obligo.monitor.logic.Terms.and;
import static obligo.monitor.logic.Terms.not;
import static obligo.monitor.logic.Terms.or;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import obligo.language.Comparison;
import obligo.language.Formula;
import obligo.language.Window;
import obligo.monitor.logic.Operands;
import obligo.monitor.logic.Term;
import obligo.monitor.logic.Term.Count;
import obligo.monitor.logic.Term.Truth;
import obligo.monitor.logic.Terms;

/**
 * Rewrites one formula in the core language. In the result, a probe's number is that of an atom.
 */
final class Lowering {
  private final List<Formula.Atom> atoms = new ArrayList<>();

  Formula.Atom atom(int number) {
    return atoms.get(number);
  }

  Term lower(Formula formula) {
    return switch (formula) {
      case Formula.EventAtom atom -> new Count(number(atom), 0, 0, 1);
      case Formula.StateAtom atom -> new Term.Nodes(number(atom), true, 0, 1);
      case Formula.Nodes(var atom, var comparison, long bound) ->
          compare(
              comparison,
              bound,
              n -> new Term.Nodes(number(atom), atom instanceof Formula.StateAtom, 0, n));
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
          new Term.Unless(new Operands(lower(hold), lower(goal)), 0);
    };
  }

  /** Every comparison is made of "at least", and Kleene logic gives it the same three values. */
  private static Term compare(Comparison comparison, long bound, LongFunction<Term> claim) {
    long clamped = Math.clamp(bound, -1, FOREVER);
    Term reached = clamped <= 0 ? Truth.TRUE : claim.apply(clamped);
    Term passed = clamped < 0 ? Truth.TRUE : claim.apply(clamped + 1);
    return switch (comparison) {
      case AT_LEAST -> reached;
      case GREATER -> passed;
      case LESS -> not(reached);
      case AT_MOST -> not(passed);
      case EQUAL -> and(reached, not(passed));
      case NOT_EQUAL -> or(not(reached), passed);
    };
  }

  private static Term always(Window window, Term operand) {
    return not(eventually(window, not(operand)));
  }

  /** "Eventually some event" is a count, which needs only the first sighting and no timeline. */
  private static Term eventually(Window window, Term operand) {
    return switch (operand) {
      case Term _ when window.from() == window.to() -> Terms.later(operand, window.from());
      case Term.Or(var terms) -> or(terms.stream().map(term -> eventually(window, term)).toList());
      case Count(int atom, long from, long to, long least) when least == 1 ->
          new Count(atom, from + window.from(), plus(to, window.to()), 1);
      default -> until(Truth.TRUE, window, operand);
    };
  }

  private static Term once(Window window, Term operand) {
    return switch (operand) {
      case Term.Or(var terms) -> or(terms.stream().map(term -> once(window, term)).toList());
      case Count(int atom, long from, long to, long least) when least == 1 && to <= 0 ->
          new Count(atom, from - window.to(), to - window.from(), 1);
      default -> since(Truth.TRUE, window, operand);
    };
  }

  private static Term until(Term hold, Window window, Term goal) {
    return new Term.Until(new Operands(hold, goal), 0, window.from(), window.to());
  }

  private static Term since(Term hold, Window window, Term goal) {
    return new Term.Since(new Operands(hold, goal), 0, window.from(), window.to());
  }

  private int number(Formula.Atom atom) {
    if (!atoms.contains(atom)) {
      atoms.add(atom);
    }
    return atoms.indexOf(atom);
  }
}
