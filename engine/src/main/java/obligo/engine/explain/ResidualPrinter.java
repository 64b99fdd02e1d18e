package obligo.engine.explain;

import static java.util.stream.Collectors.joining;
import static obligo.engine.explain.Phrases.ahead;
import static obligo.engine.explain.Phrases.back;
import static obligo.engine.explain.Phrases.compared;
import static obligo.engine.explain.Phrases.not;
import static obligo.engine.explain.Phrases.window;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import obligo.language.Condition;
import obligo.logic.Formula;
import obligo.logic.Formulas;
import obligo.logic.Mentions;
import obligo.planner.RulePlan;
import obligo.planner.SlotAtoms;

/**
 * Puts a rule's formula, or what is left of it, back into the rule language, which lacks only the
 * word {@code unknown}. Windows count from the instance's own epoch.
 */
record ResidualPrinter(RulePlan rule, SlotAtoms atoms, Phrases phrases, long epoch) {
  /** A text, and whether it needs brackets to be an operand. */
  private record Text(String words, boolean isCompound) {
    String operand() {
      return isCompound ? "(" + words + ")" : words;
    }
  }

  String of(Formula formula) {
    return text(formula, 0, true).words;
  }

  /** The formula so many epochs later, or its negation. */
  private Text text(Formula formula, long at, boolean holds) {
    return switch (formula) {
      case Formula.Constant _ ->
          simple((holds ? formula : Formulas.not(formula)).toString().toLowerCase(Locale.ROOT));
      case Formula.Not(var operand) -> text(operand, at, !holds);
      case Formula.At(long fixed, var operand) -> text(operand, fixed - epoch, holds);
      case Formula.And(var all) -> joined(all, holds ? " and " : " or ", at, holds);
      case Formula.Or(var all) -> joined(all, holds ? " or " : " and ", at, holds);
      case Formula.Count(int slot, long from, long to, long least) ->
          count(atom(slot), from + at, plus(to, at), least, holds);
      case Formula.Sometime(long from, long to, var operand) ->
          sometime(from + at, plus(to, at), holds, operand(operand, holds));
      case Formula.From(int depth, var operand) ->
          simple("from " + phrases.nameAt(depth) + " " + operand(operand, holds));
      default -> sometime(at, at, true, atItsEpoch(formula, holds));
    };
  }

  private String atItsEpoch(Formula formula, boolean holds) {
    return switch (formula) {
      case Formula.Nodes(int slot, _, _, int least) ->
          least == 1
              ? not(holds) + atom(slot)
              : "nodes(" + atom(slot) + ")" + compared(least, holds);
      case Formula.Holds(int number, _) -> {
        Condition condition = Objects.requireNonNull(rule.glossary()).conditions().get(number);
        yield not(holds) + "(" + phrases.condition(condition) + ")";
      }
      case Formula.Until(var hold, long from, long to, var goal) ->
          not(holds) + binary(hold, "until" + window(from, to), goal);
      case Formula.Unless(var hold, var goal) -> not(holds) + binary(hold, "unless", goal);
      case Formula.Since(var hold, long from, long to, var goal) ->
          not(holds) + binary(hold, "since" + window(from, to), goal);
      case Formula.Some some -> some(some, holds);
      default -> throw new IllegalArgumentException("No part of a rule is asked whole");
    };
  }

  private String some(Formula.Some some, boolean holds) {
    String name = variableOf(some);
    var inner = new ResidualPrinter(rule, atoms, phrases.binding(some.depth(), name), epoch);
    return "(%s%s %s: %s then %s)"
        .formatted(
            holds ? "some" : "every",
            window(some.from(), some.to()),
            name,
            atom(some.slot()),
            inner.operand(some.body(), holds));
  }

  private String variableOf(Formula.Some some) {
    for (var part : Mentions.parts(rule.source().formula()).toList()) {
      if (part instanceof obligo.language.Formula.Some(_, var variable, var atom, _)
          && variable.depth() == some.depth()
          && atoms.slotOf(atom) == some.slot()) {
        return variable.name();
      }
    }
    throw new IllegalArgumentException("the rule binds no event in " + some);
  }

  private static Text count(String atom, long from, long to, long least, boolean holds) {
    return least == 1 && (from >= 0 || to <= 0 || to >= FOREVER)
        ? sometime(from, to, holds, not(holds) + atom)
        : simple("count" + window(from, to) + "(" + atom + ")" + compared(least, holds));
  }

  private static Text sometime(long from, long to, boolean some, String operand) {
    if (from >= 0) {
      return simple(ahead(from, to, some) + operand);
    }
    String past = back(to <= 0 ? -to : 1, -from, some) + operand;
    return to <= 0
        ? simple(past)
        : new Text(past + (some ? " or " : " and ") + ahead(0, to, some) + operand, true);
  }

  private Text joined(List<Formula> operands, String word, long at, boolean holds) {
    return new Text(
        operands.stream().map(each -> text(each, at, holds).operand()).collect(joining(word)),
        true);
  }

  private String binary(Formula hold, String operator, Formula goal) {
    return "(" + operand(hold, true) + " " + operator + " " + operand(goal, true) + ")";
  }

  private String operand(Formula formula, boolean holds) {
    return text(formula, 0, holds).operand();
  }

  private String atom(int slot) {
    return phrases.atom(atoms.atom(slot));
  }

  private static Text simple(String words) {
    return new Text(words, false);
  }
}
