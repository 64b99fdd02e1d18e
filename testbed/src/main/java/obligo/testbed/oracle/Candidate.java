package obligo.testbed.oracle;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import obligo.language.Value;
import obligo.model.Field;

/** Something that an atom may match, and the {@link Certainty} that it is there and does. */
record Candidate(Occurrence occurrence, long certainty) {
  /** What is known at a moment of an aggregate over these. For {@code nodes}, each is a node. */
  static Bounds total(Value.Aggregate aggregate, List<Candidate> candidates, long moment) {
    List<Occurrence> matches =
        candidates.stream()
            .filter(each -> each.certainty > 0 && each.knownAt() <= moment)
            .map(Candidate::occurrence)
            .toList();
    long open = candidates.stream().filter(each -> each.knownAt() > moment).count();
    Bounds count = Bounds.exactly(BigDecimal.valueOf(matches.size()));
    return switch (aggregate) {
      case Value.NodeCount _ ->
          new Bounds(count.least(), BigDecimal.valueOf(matches.size() + open));
      case Value.EventCount _ -> open == 0 ? count : count.orMore();
      case Value.FieldSummary summary -> {
        Bounds soFar = Bounds.exactly(summarise(summary, matches));
        yield open == 0 ? soFar : widen(summary, soFar);
      }
    };
  }

  long knownAt() {
    return Certainty.knownAt(certainty);
  }

  private static BigDecimal summarise(Value.FieldSummary summary, List<Occurrence> matches) {
    Field field = summary.field();
    Stream<Occurrence> present =
        matches.stream().filter(each -> !field.isAbsentIn(requireNonNull(each.event())));
    long least = field.declared().nonNegative() ? 0 : Long.MIN_VALUE;
    return switch (summary.summary()) {
      case SUM -> present.map(each -> each.number(field)).reduce(BigDecimal.ZERO, BigDecimal::add);
      case MAX ->
          present.map(each -> each.number(field)).reduce(field.number(least), BigDecimal::max);
      case MIN ->
          present
              .map(each -> each.number(field))
              .reduce(field.number(Long.MAX_VALUE), BigDecimal::min);
      case DISTINCT ->
          BigDecimal.valueOf(
              present
                  .map(each -> Binding.valueOf(requireNonNull(each.event()), field))
                  .distinct()
                  .count());
    };
  }

  private static Bounds widen(Value.FieldSummary summary, Bounds soFar) {
    return switch (summary.summary()) {
      case MAX, DISTINCT -> soFar.orMore();
      case MIN ->
          summary.field().declared().nonNegative()
              ? new Bounds(BigDecimal.ZERO, soFar.most())
              : soFar.orLess();
      case SUM ->
          summary.field().declared().nonNegative() ? soFar.orMore() : soFar.orMore().orLess();
    };
  }
}
