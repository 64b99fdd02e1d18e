package obligo.migration;

import static obligo.migration.OldFormula.and;
import static obligo.migration.OldFormula.or;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import obligo.language.Comparison;
import obligo.language.Formula;
import obligo.language.Window;
import obligo.migration.OldFormula.Count;
import obligo.migration.OldFormula.Junction;
import obligo.migration.OldFormula.Nodes;
import obligo.migration.OldFormula.Operands;
import obligo.migration.OldFormula.Since;
import obligo.migration.OldFormula.Truth;
import obligo.migration.OldFormula.Unless;
import obligo.migration.OldFormula.Until;
import obligo.model.BadInput;

/** Rewrites one rule's formula exactly as the old core did. It must never change. */
final class OldLowering {
  private final List<Formula.Atom> atoms = new ArrayList<>();

  /** The atom that a number in the results stands for. */
  Formula.Atom atom(int number) {
    return atoms.get(number);
  }

  OldFormula lower(Formula formula) {
    return switch (formula) {
      case Formula.EventAtom atom -> new Count(number(atom), 0, 0, 1);
      case Formula.StateAtom atom -> new Nodes(number(atom), 0, 1);
      case Formula.Nodes(var atom, var comparison, long bound) ->
          compare(comparison, bound, least -> new Nodes(number(atom), 0, least));
      case Formula.Count(var window, var atom, var comparison, long bound) ->
          compare(
              comparison,
              bound,
              least -> new Count(number(atom), window.from(), window.to(), least));
      case Formula.Not(var operand) -> lower(operand).negated();
      case Formula.And(var operands) -> and(operands.stream().map(this::lower).toList());
      case Formula.Or(var operands) -> or(operands.stream().map(this::lower).toList());
      case Formula.Implies(var premise, var conclusion) ->
          or(List.of(lower(premise).negated(), lower(conclusion)));
      case Formula.Eventually(var window, var operand) -> eventually(window, lower(operand));
      case Formula.Always(var window, var operand) ->
          eventually(window, lower(operand).negated()).negated();
      case Formula.Once(var window, var operand) -> once(window, lower(operand));
      case Formula.Historically(var window, var operand) ->
          once(window, lower(operand).negated()).negated();
      case Formula.Until(var hold, var window, var goal) ->
          new Until(new Operands(lower(hold), lower(goal)), 0, window.from(), window.to());
      case Formula.Since(var hold, var window, var goal) ->
          new Since(new Operands(lower(hold), lower(goal)), 0, window.from(), window.to());
      case Formula.Unless(var hold, var goal) ->
          new Unless(new Operands(lower(hold), lower(goal)), 0);
      default -> throw new BadInput("a checkpoint is of rules that its writer could not monitor");
    };
  }

  private static OldFormula compare(
      Comparison comparison, long bound, LongFunction<OldFormula> atLeast) {
    long clamped = Math.clamp(bound, -1, FOREVER);
    OldFormula reached = clamped <= 0 ? Truth.TRUE : atLeast.apply(clamped);
    OldFormula passed = clamped < 0 ? Truth.TRUE : atLeast.apply(clamped + 1);
    return switch (comparison) {
      case AT_LEAST -> reached;
      case GREATER -> passed;
      case LESS -> reached.negated();
      case AT_MOST -> passed.negated();
      case EQUAL -> and(List.of(reached, passed.negated()));
      case NOT_EQUAL -> or(List.of(reached.negated(), passed));
    };
  }

  private static OldFormula eventually(Window window, OldFormula operand) {
    if (window.from() == window.to()) {
      return later(operand, window.from());
    }
    return switch (operand) {
      case Junction(var neutral, var options) when neutral == Truth.FALSE ->
          or(options.stream().map(each -> eventually(window, each)).toList());
      case Count(int atom, long from, long to, long least) when least == 1 ->
          new Count(atom, from + window.from(), plus(to, window.to()), 1);
      default -> new Until(new Operands(Truth.TRUE, operand), 0, window.from(), window.to());
    };
  }

  private static OldFormula once(Window window, OldFormula operand) {
    return switch (operand) {
      case Junction(var neutral, var options) when neutral == Truth.FALSE ->
          or(options.stream().map(each -> once(window, each)).toList());
      case Count(int atom, long from, long to, long least) when least == 1 && to <= 0 ->
          new Count(atom, from - window.to(), to - window.from(), 1);
      default -> new Since(new Operands(Truth.TRUE, operand), 0, window.from(), window.to());
    };
  }

  private static OldFormula later(OldFormula formula, long epochs) {
    return formula.withLiterals(
        literal ->
            switch (literal) {
              case Count(int atom, long from, long to, long least) ->
                  new Count(atom, from + epochs, plus(to, epochs), least);
              case Nodes(int atom, long at, long least) -> new Nodes(atom, at + epochs, least);
              case Until(var sides, long at, long from, long to) ->
                  new Until(sides, at + epochs, from + epochs, plus(to, epochs));
              case Unless(var sides, long at) -> new Unless(sides, at + epochs);
              case Since(var sides, long at, long from, long to) ->
                  new Since(sides, at + epochs, from, to);
            });
  }

  private int number(Formula.Atom atom) {
    if (!atoms.contains(atom)) {
      atoms.add(atom);
    }
    return atoms.indexOf(atom);
  }
}
