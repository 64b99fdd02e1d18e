package obligo.monitor.logic;

import static obligo.model.Epochs.plus;
import static obligo.monitor.logic.CoreFormula.Truth.FALSE;
import static obligo.monitor.logic.CoreFormula.Truth.TRUE;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import obligo.monitor.logic.CoreFormula.And;
import obligo.monitor.logic.CoreFormula.Count;
import obligo.monitor.logic.CoreFormula.Nodes;
import obligo.monitor.logic.CoreFormula.Not;
import obligo.monitor.logic.CoreFormula.Or;
import obligo.monitor.logic.CoreFormula.Since;
import obligo.monitor.logic.CoreFormula.TemporalLiteral;
import obligo.monitor.logic.CoreFormula.Truth;
import obligo.monitor.logic.CoreFormula.Until;

/**
 * Builds formulas, simplified by the laws that hold in Kleene logic: De Morgan's, and those of a
 * distributive lattice. The excluded middle is not among them.
 */
public final class Formulas {
  private Formulas() {}

  public static CoreFormula not(CoreFormula formula) {
    return switch (formula) {
      case Truth truth -> truth.opposite();
      case TemporalLiteral literal -> new Not(literal);
      case Not(var literal) -> literal;
      case And(var formulas) -> new Or(map(formulas, Formulas::not));
      case Or(var formulas) -> new And(map(formulas, Formulas::not));
    };
  }

  public static CoreFormula and(CoreFormula left, CoreFormula right) {
    return and(List.of(left, right));
  }

  public static CoreFormula and(List<CoreFormula> formulas) {
    return join(formulas, TRUE);
  }

  public static CoreFormula or(CoreFormula left, CoreFormula right) {
    return or(List.of(left, right));
  }

  public static CoreFormula or(List<CoreFormula> formulas) {
    return join(formulas, FALSE);
  }

  /** The formula as judged this many epochs later. */
  public static CoreFormula later(CoreFormula formula, long epochs) {
    return mapLiterals(
        formula,
        literal ->
            switch (literal) {
              case Count c ->
                  new Count(c.query(), c.from() + epochs, plus(c.to(), epochs), c.least());
              case Nodes n -> new Nodes(n.query(), n.ofState(), n.at() + epochs, n.least());
              case Until u ->
                  new Until(u.operands(), u.at() + epochs, u.from() + epochs, plus(u.to(), epochs));
              case CoreFormula.Unless u -> new CoreFormula.Unless(u.operands(), u.at() + epochs);
              case Since s -> new Since(s.operands(), s.at() + epochs, s.from(), s.to());
            });
  }

  /** The same Boolean combination of other literals. */
  public static CoreFormula mapLiterals(
      CoreFormula formula, UnaryOperator<TemporalLiteral> change) {
    return switch (formula) {
      case Truth truth -> truth;
      case TemporalLiteral literal -> change.apply(literal);
      case Not(var literal) -> new Not(change.apply(literal));
      case And(var formulas) -> new And(map(formulas, each -> mapLiterals(each, change)));
      case Or(var formulas) -> new Or(map(formulas, each -> mapLiterals(each, change)));
    };
  }

  /** How many literals and truths a Boolean combination has. */
  static int size(CoreFormula formula) {
    return switch (formula) {
      case Truth _, TemporalLiteral _, Not _ -> 1;
      case And(var formulas) -> size(formulas);
      case Or(var formulas) -> size(formulas);
    };
  }

  private static int size(List<CoreFormula> formulas) {
    int size = 0;
    for (CoreFormula formula : formulas) {
      size += size(formula);
    }
    return size;
  }

  /** An and if {@code neutral} is true, an or if it is false. */
  static CoreFormula join(List<CoreFormula> formulas, Truth neutral) {
    Truth decisive = neutral == TRUE ? FALSE : TRUE;
    List<CoreFormula> parts = new ArrayList<>(formulas.size());
    boolean nested = false;
    for (CoreFormula formula : formulas) {
      for (CoreFormula part : partsOf(formula, neutral)) {
        if (part == decisive) {
          return decisive;
        }
        if (part != neutral && !parts.contains(part)) {
          parts.add(part);
          nested |= part instanceof And || part instanceof Or;
        }
      }
    }
    if (parts.size() <= 1) {
      return parts.isEmpty() ? neutral : parts.getFirst();
    }
    if (nested && absorb(parts, neutral)) {
      return join(parts, neutral);
    }
    return neutral == TRUE ? new And(parts) : new Or(parts);
  }

  private static List<CoreFormula> partsOf(CoreFormula formula, Truth neutral) {
    return switch (formula) {
      case And(var formulas) when neutral == TRUE -> formulas;
      case Or(var formulas) when neutral == FALSE -> formulas;
      default -> List.of(formula);
    };
  }

  /**
   * In {@code x or (... x ...)} the inner x may be taken as false, and in an and as true. Without
   * this, the residual of a nested until would grow deeper with every epoch.
   */
  private static boolean absorb(List<CoreFormula> parts, Truth neutral) {
    boolean changed = false;
    for (int i = 0; i < parts.size(); i++) {
      CoreFormula part = parts.get(i);
      CoreFormula simpler =
          part instanceof And || part instanceof Or ? assume(part, parts, neutral) : part;
      changed |= !simpler.equals(part);
      parts.set(i, simpler);
    }
    return changed;
  }

  private static CoreFormula assume(CoreFormula formula, List<CoreFormula> siblings, Truth value) {
    UnaryOperator<CoreFormula> inner =
        each -> siblings.contains(each) ? value : assume(each, siblings, value);
    return switch (formula) {
      case And(var formulas) -> rejoin(formula, formulas, map(formulas, inner), TRUE);
      case Or(var formulas) -> rejoin(formula, formulas, map(formulas, inner), FALSE);
      default -> formula;
    };
  }

  private static CoreFormula rejoin(
      CoreFormula whole, List<CoreFormula> before, List<CoreFormula> after, Truth neutral) {
    return after.equals(before) ? whole : join(after, neutral);
  }

  private static List<CoreFormula> map(
      List<CoreFormula> formulas, UnaryOperator<CoreFormula> change) {
    List<CoreFormula> changed = new ArrayList<>(formulas.size());
    for (CoreFormula formula : formulas) {
      changed.add(change.apply(formula));
    }
    return changed;
  }
}
