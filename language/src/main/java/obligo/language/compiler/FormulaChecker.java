package obligo.language.compiler;

import java.util.ArrayList;
import java.util.List;
import obligo.language.Comparison;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.Window;
import obligo.language.syntax.OblParser;
import obligo.language.syntax.OblParser.AtomicContext;
import obligo.language.syntax.OblParser.BinaryContext;
import obligo.language.syntax.OblParser.BracketedContext;
import obligo.language.syntax.OblParser.ConjunctionContext;
import obligo.language.syntax.OblParser.CountedContext;
import obligo.language.syntax.OblParser.DisjunctionContext;
import obligo.language.syntax.OblParser.FormulaContext;
import obligo.language.syntax.OblParser.IntegerContext;
import obligo.language.syntax.OblParser.PrefixedContext;
import obligo.language.syntax.OblParser.UnaryContext;
import obligo.language.syntax.OblParser.WindowContext;
import obligo.model.Epochs;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Checks the operators of a formula, and their windows and limits. */
record FormulaChecker(AtomChecker atoms) {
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
      case CountedContext counted -> counted(counted);
      case BracketedContext bracketed -> formula(bracketed.formula());
      default -> atoms.atom(((AtomicContext) unary).atom());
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

  private Formula counted(CountedContext counted) {
    Window window = window(counted.op, counted.window());
    Comparison comparison = AtomChecker.comparison(counted.comparison());
    long bound = integer(counted.integer());
    if (counted.op.getText().equals("count")) {
      Formula.EventAtom atom = atoms.eventAtom(counted.atom());
      requireBothOutcomes(counted, comparison, bound, Long.MAX_VALUE);
      return new Formula.Count(window, atom, comparison, bound);
    }
    Formula.Atom atom = atoms.atom(counted.atom());
    int most = atom.place() instanceof Place.Named named ? named.members().size() : 1;
    requireBothOutcomes(counted, comparison, bound, most);
    return new Formula.Nodes(atom, comparison, bound);
  }

  /** A comparison changes its outcome only at its bound, so three numbers show all its outcomes. */
  private static void requireBothOutcomes(
      CountedContext at, Comparison comparison, long bound, long most) {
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
    String word = operator.getText();
    boolean needsOne =
        switch (word) {
          case "once", "historically", "since", "count" -> true;
          default -> false;
        };
    if (window == null) {
      if (needsOne) {
        throw new Mistake(operator, "'" + word + "' needs a window; write " + word + "[0,30]");
      }
      return Window.UNBOUNDED;
    }
    if (!needsOne
        && !word.equals("eventually")
        && !word.equals("always")
        && !word.equals("until")) {
      throw new Mistake(window, "'" + word + "' takes no window; remove it");
    }
    long from = end(window.from, word);
    long to = end(window.to, word);
    if (from > to) {
      throw new Mistake(
          window, "this window ends before it begins; write [" + to + "," + from + "]");
    }
    return new Window(from, to);
  }

  private long end(IntegerContext end, String operator) {
    long epochs = integer(end);
    if (epochs < 0 && !operator.equals("count")) {
      throw new Mistake(
          end,
          "only the window of count may be negative; look back with once, historically or since");
    }
    if (epochs > Epochs.MAX || epochs < -Epochs.MAX) {
      throw new Mistake(end, "a window reaches at most " + Epochs.MAX + " epochs; shorten it");
    }
    return epochs;
  }

  private long integer(IntegerContext integer) {
    Token token = atoms.parameters().resolve(integer.getStart());
    if (token.getType() != OblParser.INT) {
      throw new Mistake(token, "this parameter is " + token.getText() + "; list numbers for it");
    }
    return Tokens.integer(token);
  }
}
