package obligo.logic;

import static obligo.logic.Certainty.TRUE;
import static obligo.logic.Certainty.UNKNOWN;

import java.util.ArrayList;
import java.util.List;
import obligo.language.Condition;
import obligo.language.Conditions;
import obligo.language.NumberRange;
import obligo.language.Truth;
import obligo.language.Value;
import obligo.logic.Formula.Holds;
import obligo.logic.Formula.Span;

/** Judges a {@link Holds}: its aggregates narrow as watermarks pass, until that settles it. */
final class ConditionJudge {
  private final List<Span> spans;
  private final Condition condition;
  private final List<Value.Aggregate> aggregates;
  private final Scope scope;
  private final Assumptions assumed;

  ConditionJudge(Holds formula, Scope scope, Assumptions assumed) {
    this.scope = scope;
    this.assumed = assumed;
    spans = formula.spans();
    condition = scope.glossary().conditions().get(formula.condition());
    aggregates = scope.glossary().aggregates().get(formula.condition());
  }

  long at(long epoch) {
    List<List<Estimate>> estimates = new ArrayList<>();
    for (int i = 0; i < spans.size(); i++) {
      estimates.add(Aggregates.estimates(aggregates.get(i), spans.get(i), epoch, scope, assumed));
    }
    NumberRange[] ranges = new NumberRange[spans.size()];
    for (long level = TRUE; ; ) {
      long next = UNKNOWN;
      for (int i = 0; i < ranges.length; i++) {
        for (Estimate estimate : estimates.get(i)) {
          if (estimate.certainty() >= level) {
            ranges[i] = estimate.range();
          } else {
            next = Math.max(next, estimate.certainty());
          }
        }
      }
      Truth truth = truth(ranges);
      if (truth != Truth.UNKNOWN) {
        return truth == Truth.TRUE ? level : -level;
      }
      if (next == UNKNOWN) {
        // It is unknown for good only when no match can come any more.
        return Long.signum(assumed.gap()) * ended(epoch);
      }
      level = next;
    }
  }

  private Truth truth(NumberRange[] ranges) {
    return Conditions.truth(
        condition,
        leaf ->
            leaf instanceof Value.Aggregate aggregate
                ? new Conditions.Numeric(ranges[aggregates.indexOf(aggregate)])
                : scope.bindings().read(leaf));
  }

  private long ended(long epoch) {
    long ended = TRUE;
    for (Span span : spans) {
      SlotFacts facts = scope.slot(span.slot());
      ended = Math.min(ended, assumed.answeredByAll(facts, epoch + span.from(), epoch + span.to()));
    }
    return ended;
  }

  Signal over(long first, long last) {
    TurningPoints points = new TurningPoints(first, last, assumed);
    for (Span span : spans) {
      points.add(scope.slot(span.slot()), new long[] {span.from(), span.to()});
    }
    return points.signal(this::at);
  }
}
