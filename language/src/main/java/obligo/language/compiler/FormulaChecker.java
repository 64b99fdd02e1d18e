package obligo.language.compiler;

import java.util.ArrayList;
import java.util.List;
import obligo.language.Comparison;
import obligo.language.Condition;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.Value;
import obligo.language.Variable;
import obligo.language.Window;
import obligo.language.syntax.OblParser.AnchoredContext;
import obligo.language.syntax.OblParser.AtomicContext;
import obligo.language.syntax.OblParser.BinaryContext;
import obligo.language.syntax.OblParser.BinderContext;
import obligo.language.syntax.OblParser.BracketedContext;
import obligo.language.syntax.OblParser.ConditionContext;
import obligo.language.syntax.OblParser.ConditionalContext;
import obligo.language.syntax.OblParser.ConjunctionContext;
import obligo.language.syntax.OblParser.DisjunctionContext;
import obligo.language.syntax.OblParser.FormulaContext;
import obligo.language.syntax.OblParser.PrefixedContext;
import obligo.language.syntax.OblParser.TruthContext;
import obligo.language.syntax.OblParser.UnaryContext;
import obligo.language.syntax.OblParser.WindowContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Checks the operators of a formula. */
record FormulaChecker(Scope scope) {
  private static final Window ONE_EPOCH = new Window(1, 1);

  Formula formula(FormulaContext formula) {
    Formula first = disjunction(formula.disjunction());
    return formula.formula() == null
        ? first
        : new Formula.Implies(first, formula(formula.formula()));
  }

  private Formula disjunction(DisjunctionContext disjunction) {
    List<Formula> operands = new ArrayList<>();
    for (ConjunctionContext operand : disjunction.conjunction()) {
      operands.add(conjunction(operand));
    }
    return operands.size() == 1 ? operands.getFirst() : new Formula.Or(List.copyOf(operands));
  }

  private Formula conjunction(ConjunctionContext conjunction) {
    List<Formula> operands = new ArrayList<>();
    for (BinaryContext operand : conjunction.binary()) {
      operands.add(binary(operand));
    }
    return operands.size() == 1 ? operands.getFirst() : new Formula.And(List.copyOf(operands));
  }

  private Formula binary(BinaryContext binary) {
    Formula hold = unary(binary.unary());
    if (binary.op == null) {
      return hold;
    }
    Window window = window(binary.op, binary.window());
    Formula goal = binary(binary.binary());
    return switch (binary.op.getText()) {
      case "until" -> new Formula.Until(hold, window, goal);
      case "since" -> new Formula.Since(hold, window, goal);
      default -> new Formula.Unless(hold, goal);
    };
  }

  private Formula unary(UnaryContext unary) {
    return switch (unary) {
      case PrefixedContext prefixed -> prefixed(prefixed);
      case ConditionalContext conditional -> conditional(conditional.condition());
      case BinderContext binder -> binder(binder);
      case AnchoredContext anchored ->
          new Formula.From(scope.variable(anchored.name()), unary(anchored.unary()));
      case TruthContext truth -> new Formula.Constant(truth.getText().equals("true"));
      case BracketedContext bracketed -> formula(bracketed.formula());
      default -> new AtomChecker(scope).atom(((AtomicContext) unary).atom());
    };
  }

  private Formula prefixed(PrefixedContext prefixed) {
    Window window = window(prefixed.op, prefixed.window());
    Formula operand = unary(prefixed.unary());
    return switch (prefixed.op.getText()) {
      case "next" -> new Formula.Eventually(ONE_EPOCH, operand);
      case "previous" -> new Formula.Once(ONE_EPOCH, operand);
      case "eventually" -> new Formula.Eventually(window, operand);
      case "always" -> new Formula.Always(window, operand);
      case "once" -> new Formula.Once(window, operand);
      case "historically" -> new Formula.Historically(window, operand);
      default -> new Formula.Not(operand);
    };
  }

  private Formula binder(BinderContext binder) {
    String word = binder.op.getText();
    Window window = window(binder.op, binder.window());
    Formula.EventAtom atom =
        new AtomChecker(scope).eventAtom(binder.atom(), word + " takes events");
    Variable variable = scope.fresh(binder.name(), atom.type());
    Formula body = new FormulaChecker(scope.with(variable)).unary(binder.unary());
    return word.equals("some")
        ? new Formula.Some(window, variable, atom, body)
        : new Formula.Not(new Formula.Some(window, variable, atom, new Formula.Not(body)));
  }

  private Formula conditional(ConditionContext written) {
    Condition condition = new ConditionChecker(scope).condition(written);
    if (condition instanceof Condition.Compare(var left, var comparison, Value.Numeral(var number))
        && number.scale() == 0) {
      long bound = number.longValueExact();
      if (left instanceof Value.EventCount(var window, var atom)) {
        requireBothOutcomes(written, comparison, bound, Long.MAX_VALUE);
        return new Formula.Count(window, atom, comparison, bound);
      }
      if (left instanceof Value.NodeCount(var atom)) {
        int most = atom.place() instanceof Place.Named named ? named.members().size() : 1;
        requireBothOutcomes(written, comparison, bound, most);
        return new Formula.Nodes(atom, comparison, bound);
      }
    }
    return new Formula.Holds(condition);
  }

  /** A comparison changes its outcome only at its bound, so three numbers show all its outcomes. */
  private static void requireBothOutcomes(
      ConditionContext at, Comparison comparison, long bound, long most) {
    boolean holds = comparison.holds(0, bound);
    if (holds == comparison.holds(most, bound)
        && holds == comparison.holds(Math.clamp(bound, 0, most), bound)) {
      String range = most == Long.MAX_VALUE ? "0 or more" : "between 0 and " + most;
      throw new Mistake(
          at.comparison(),
          "this number is always %s, so '%s %d' could never %s; change the comparison"
              .formatted(range, comparison.symbol(), bound, holds ? "fail" : "hold"));
    }
  }

  private Window window(Token operator, @Nullable WindowContext window) {
    return new WindowChecker(scope).window(operator, window);
  }
}
