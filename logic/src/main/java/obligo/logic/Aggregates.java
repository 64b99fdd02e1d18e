package obligo.logic;

import static obligo.logic.Certainty.TRUE;

import java.math.BigDecimal;
import obligo.language.Formula.StateAtom;
import obligo.language.NumberRange;
import obligo.language.Value;
import obligo.language.Value.FieldSummary;
import obligo.logic.Formula.Span;
import obligo.model.Field;

/** Works out the ranges of aggregates. */
final class Aggregates {
  private Aggregates() {}

  /** What is known now, and then each narrower range that silence would bring. */
  static Estimate[] estimates(
      Value.Aggregate aggregate, Span span, long epoch, Scope scope, Assumptions assumed) {
    SlotFacts facts = scope.slot(span.slot());
    if (aggregate instanceof Value.NodeCount(var atom)) {
      int among = scope.members(span.slot()).size();
      return new NodeCounts(facts, atom instanceof StateAtom, among, epoch, epoch)
          .estimates(assumed)
          .toArray(Estimate[]::new);
    }
    long from = epoch + span.from();
    long to = epoch + span.to();
    BigDecimal value = soFar(aggregate, facts, from, to);
    Estimate now = new Estimate(TRUE, whileOpen(aggregate, value));
    long complete = assumed.answeredByAll(facts, from, to);
    return facts.hasGap(from, to)
        ? new Estimate[] {now}
        : new Estimate[] {now, new Estimate(complete, NumberRange.exactly(value))};
  }

  /** The least or greatest of no matches counts as an end of the numbers, which no event had. */
  static String textSoFar(Value.Aggregate aggregate, SlotFacts facts, long from, long to) {
    boolean isExtreme =
        aggregate instanceof FieldSummary(var summary, _, _, _)
            && switch (summary) {
              case MIN, MAX -> true;
              case SUM, DISTINCT -> false;
            };
    BigDecimal value = soFar(aggregate, facts, from, to);
    boolean isAnEnd = value.unscaledValue().bitLength() >= Long.SIZE - 1;
    return isExtreme && isAnEnd && facts.rows().total(from, to) == 0
        ? "none"
        : value.toPlainString();
  }

  /** The value over the matches that have been saved. */
  private static BigDecimal soFar(Value.Aggregate aggregate, SlotFacts facts, long from, long to) {
    return aggregate instanceof FieldSummary summary
        ? facts.summarize(summary, from, to)
        : BigDecimal.valueOf(facts.rows().total(from, to));
  }

  private static NumberRange whileOpen(Value.Aggregate aggregate, BigDecimal value) {
    if (!(aggregate instanceof FieldSummary(var summary, _, Field field, _))) {
      return NumberRange.atLeast(value);
    }
    return switch (summary) {
      case SUM -> field.declared().nonNegative() ? NumberRange.atLeast(value) : NumberRange.ANY;
      case MIN ->
          field.declared().nonNegative()
              ? NumberRange.between(BigDecimal.ZERO, value)
              : NumberRange.atMost(value);
      case MAX, DISTINCT -> NumberRange.atLeast(value);
    };
  }
}
