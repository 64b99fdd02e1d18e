package obligo.logic;

import static obligo.logic.Formulas.and;
import static obligo.logic.Formulas.not;
import static obligo.logic.Formulas.or;
import static obligo.logic.Formulas.sometime;
import static obligo.logic.Formulas.throughout;

import java.util.function.LongFunction;
import obligo.language.BasicForms;
import obligo.language.Comparison;
import obligo.language.Formula.Always;
import obligo.language.Formula.And;
import obligo.language.Formula.Atom;
import obligo.language.Formula.Count;
import obligo.language.Formula.Eventually;
import obligo.language.Formula.Historically;
import obligo.language.Formula.Implies;
import obligo.language.Formula.Nodes;
import obligo.language.Formula.Not;
import obligo.language.Formula.Once;
import obligo.language.Formula.Or;
import obligo.language.Formula.Since;
import obligo.language.Formula.StateAtom;
import obligo.language.Formula.Unless;
import obligo.language.Formula.Until;
import obligo.language.Place;

/** Turns a rule's checked formula into a {@link Formula}, which has fewer operators. */
public record Lowering(Slots slots) {
  /** Gives out the slots of one rule. */
  public interface Slots {
    int slotOf(Atom atom);
  }

  public Formula lower(obligo.language.Formula source) {
    return switch (source) {
      case Atom atom -> nodes(atom, 1);
      case Nodes(var atom, var comparison, long bound) ->
          compare(atLeast -> nodes(atom, atLeast), comparison, bound);
      case Count(var window, var atom, var comparison, long bound) ->
          compare(
              atLeast -> Formulas.count(slots.slotOf(atom), window.from(), window.to(), atLeast),
              comparison,
              bound);
      case Not(var operand) -> not(lower(operand));
      case And(var operands) -> and(operands.stream().map(this::lower).toList());
      case Or(var operands) -> or(operands.stream().map(this::lower).toList());
      case Implies(var premise, var conclusion) -> or(not(lower(premise)), lower(conclusion));
      case Eventually(var window, var f) -> sometime(window.from(), window.to(), lower(f));
      case Always(var window, var f) -> throughout(window.from(), window.to(), lower(f));
      case Once(var window, var f) -> sometime(-window.to(), -window.from(), lower(f));
      case Historically(var window, var f) -> throughout(-window.to(), -window.from(), lower(f));
      case Until(var hold, var window, var goal) ->
          Formulas.until(lower(hold), window.from(), window.to(), lower(goal));
      case Unless(var hold, var goal) -> Formulas.unless(lower(hold), lower(goal));
      case Since(var hold, var window, var goal) ->
          Formulas.since(lower(hold), window.from(), window.to(), lower(goal));
      default -> throw BasicForms.unexpected(source);
    };
  }

  private Formula nodes(Atom atom, long atLeast) {
    int among = atom.place() instanceof Place.Named group ? group.members().size() : 1;
    return Formulas.nodes(slots.slotOf(atom), atom instanceof StateAtom, among, atLeast);
  }

  /** Any comparison of a whole number can be said with "at least". */
  private static Formula compare(LongFunction<Formula> atLeast, Comparison comparison, long bound) {
    Formula reached = atLeast.apply(bound);
    // No count gets as far as the greatest long, so that will do for the number after it.
    Formula passed = atLeast.apply(bound == Long.MAX_VALUE ? bound : bound + 1);
    return switch (comparison) {
      case AT_LEAST -> reached;
      case GREATER -> passed;
      case LESS -> not(reached);
      case AT_MOST -> not(passed);
      case EQUAL -> and(reached, not(passed));
      case NOT_EQUAL -> or(not(reached), passed);
    };
  }
}
