package obligo.logic;

import static obligo.logic.Certainty.TRUE;
import static obligo.logic.Certainty.UNKNOWN;

import java.util.List;
import obligo.language.Condition;
import obligo.language.Conditions;
import obligo.language.NumberRange;
import obligo.language.Truth;
import obligo.language.Value;
import obligo.logic.Formula.Holds;
import obligo.logic.Formula.Span;

/** Judges a {@link Holds}: its aggregates narrow as watermarks pass, until that settles it. */
final class ConditionJudge implements Conditions.Facts {
  private final List<Span> spans;
  private final Condition condition;
  private final List<Value.Aggregate> aggregates;
  private final Scope scope;
  private final Assumptions assumed;

  /** For each aggregate, its range at the certainty that is being tried. */
  private final NumberRange[] ranges;

  ConditionJudge(Holds formula, Scope scope, Assumptions assumed) {
    this.scope = scope;
    this.assumed = assumed;
    spans = formula.spans();
    condition = scope.glossary().conditions().get(formula.condition());
    aggregates = scope.glossary().aggregates().get(formula.condition());
    ranges = new NumberRange[spans.size()];
  }

  long at(long epoch) {
    var estimates = new Estimate[ranges.length][];
    for (int i = 0; i < ranges.length; i++) {
      estimates[i] = Aggregates.estimates(aggregates.get(i), spans.get(i), epoch, scope, assumed);
    }
    for (long level = TRUE; ; ) {
      long next = UNKNOWN;
      for (int i = 0; i < ranges.length; i++) {
        for (Estimate estimate : estimates[i]) {
          if (estimate.certainty() >= level) {
            ranges[i] = estimate.range();
          } else {
            next = Math.max(next, estimate.certainty());
          }
        }
      }
      Truth truth = Conditions.truth(condition, this);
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

  @Override
  @SuppressWarnings("ReferenceEquality") // They are the condition's own, and equals reads it all.
  public Conditions.Reading read(Value leaf) {
    for (int i = 0; i < ranges.length; i++) {
      if (aggregates.get(i) == leaf) {
        return new Conditions.Numeric(ranges[i]);
      }
    }
    return scope.bindings().read(leaf);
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
