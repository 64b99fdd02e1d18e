package obligo.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A formula as the old core had it. Its epochs count from the one at which it is judged. The way it
 * is simplified decides the {@link OldNumbering}, so nothing here may ever change.
 */
sealed interface OldFormula {
  /** {@code UNKNOWN} is final: a gap has put the truth out of reach. */
  enum Truth implements OldFormula {
    TRUE,
    FALSE,
    UNKNOWN
  }

  /** A formula that reads atoms. Only these are ever negated. */
  sealed interface Literal extends OldFormula {}

  record Operands(OldFormula hold, OldFormula goal) {}

  /** At least {@code least} events match in the epochs {@code from..to}. */
  record Count(int atom, long from, long to, long least) implements Literal {}

  /** The atom holds at {@code least} nodes or more, in the epoch {@code at}. */
  record Nodes(int atom, long at, long least) implements Literal {}

  /** The goal holds at some j of {@code from..to}, and the hold at all of {@code at..j-1}. */
  record Until(Operands operands, long at, long from, long to) implements Literal {}

  /** From {@code at} on, the hold lasts until the goal holds, or for ever. */
  record Unless(Operands operands, long at) implements Literal {}

  /** The goal holds at some j of {@code at-to..at-from}, and the hold at all of {@code j+1..at}. */
  record Since(Operands operands, long at, long from, long to) implements Literal {}

  record Not(Literal literal) implements OldFormula {}

  /** An "and" if {@code neutral} is true, an "or" if it is false. */
  record Junction(Truth neutral, List<OldFormula> parts) implements OldFormula {}

  default OldFormula negated() {
    return switch (this) {
      case Truth truth ->
          truth == Truth.UNKNOWN ? truth : truth == Truth.TRUE ? Truth.FALSE : Truth.TRUE;
      case Literal literal -> new Not(literal);
      case Not(var literal) -> literal;
      case Junction(var neutral, var parts) ->
          new Junction((Truth) neutral.negated(), parts.stream().map(OldFormula::negated).toList());
    };
  }

  /** The same Boolean combination of other literals, which are made from left to right. */
  default OldFormula withLiterals(UnaryOperator<Literal> change) {
    return switch (this) {
      case Truth truth -> truth;
      case Literal literal -> change.apply(literal);
      case Not(var literal) -> new Not(change.apply(literal));
      case Junction(var neutral, var parts) ->
          new Junction(neutral, parts.stream().map(each -> each.withLiterals(change)).toList());
    };
  }

  static OldFormula and(List<OldFormula> formulas) {
    return join(formulas, Truth.TRUE);
  }

  static OldFormula or(List<OldFormula> formulas) {
    return join(formulas, Truth.FALSE);
  }

  private static OldFormula join(List<OldFormula> formulas, Truth neutral) {
    List<OldFormula> parts = new ArrayList<>();
    for (OldFormula formula : formulas) {
      for (OldFormula part :
          formula instanceof Junction inner && inner.neutral() == neutral
              ? inner.parts()
              : List.of(formula)) {
        if (part.equals(neutral.negated())) {
          return part;
        } else if (part != neutral && !parts.contains(part)) {
          parts.add(part);
        }
      }
    }
    if (parts.size() <= 1) {
      return parts.isEmpty() ? neutral : parts.getFirst();
    }
    return absorb(parts, neutral) ? join(parts, neutral) : new Junction(neutral, parts);
  }

  /** In {@code x or (... x ...)} the inner x is taken as false, and in an "and" as true. */
  private static boolean absorb(List<OldFormula> parts, Truth neutral) {
    boolean isChanged = false;
    for (int i = 0; i < parts.size(); i++) {
      OldFormula simpler = assume(parts.get(i), parts, neutral);
      isChanged |= !simpler.equals(parts.set(i, simpler));
    }
    return isChanged;
  }

  private static OldFormula assume(OldFormula formula, List<OldFormula> siblings, Truth value) {
    if (!(formula instanceof Junction(var neutral, var before))) {
      return formula;
    }
    List<OldFormula> after =
        before.stream()
            .map(each -> siblings.contains(each) ? value : assume(each, siblings, value))
            .toList();
    return after.equals(before) ? formula : join(after, neutral);
  }
}
