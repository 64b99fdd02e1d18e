package obligo.logic;

import static obligo.logic.Formulas.and;
import static obligo.logic.Formulas.not;
import static obligo.logic.Formulas.or;
import static obligo.logic.Formulas.sometime;
import static obligo.logic.Formulas.throughout;

import java.util.function.LongFunction;
import obligo.language.Comparison;
import obligo.language.Condition;
import obligo.language.Formula.Always;
import obligo.language.Formula.And;
import obligo.language.Formula.Atom;
import obligo.language.Formula.Constant;
import obligo.language.Formula.Count;
import obligo.language.Formula.Eventually;
import obligo.language.Formula.From;
import obligo.language.Formula.Historically;
import obligo.language.Formula.Holds;
import obligo.language.Formula.Implies;
import obligo.language.Formula.Nodes;
import obligo.language.Formula.Not;
import obligo.language.Formula.Once;
import obligo.language.Formula.Or;
import obligo.language.Formula.Since;
import obligo.language.Formula.Some;
import obligo.language.Formula.StateAtom;
import obligo.language.Formula.Unless;
import obligo.language.Formula.Until;
import obligo.language.Place;
import obligo.language.Value;
import obligo.language.Window;

/** Turns a rule's checked formula into a {@link Formula}, which has fewer operators. */
public record Lowering(Numbering slots) {
  /** Numbers the atoms and the conditions of one rule. */
  public interface Numbering {
    int slotOf(Atom atom);

    int numberOf(Condition condition);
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
      case Constant(boolean value) -> value ? Formula.Constant.TRUE : Formula.Constant.FALSE;
      case Holds holds ->
          new Formula.Holds(
              slots.numberOf(holds.condition()), holds.aggregates().map(this::span).toList());
      case Some some -> some(some);
      case From(var event, var operand) -> new Formula.From(event.depth(), lower(operand));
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
    };
  }

  private Formula.Span span(Value.Aggregate aggregate) {
    Window window =
        switch (aggregate) {
          case Value.NodeCount _ -> new Window(0, 0);
          case Value.EventCount count -> count.window();
          case Value.FieldSummary summary -> summary.window();
        };
    return new Formula.Span(slots.slotOf(aggregate.atom()), window.from(), window.to());
  }

  private Formula some(Some some) {
    Window window = some.window();
    if (!Mentions.isNamedInBody(some)) {
      return sometime(window.from(), window.to(), and(lower(some.atom()), lower(some.body())));
    }
    int slot = slots.slotOf(some.atom());
    Formula body = lower(some.body());
    boolean positioned = Mentions.positions(some.body()).anyMatch(some.variable()::equals);
    if (positioned) {
      var _ = Distances.within(body); // It refuses now what could not be judged later.
    }
    return new Formula.Some(
        slot, window.from(), window.to(), some.variable().depth(), positioned, body);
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
