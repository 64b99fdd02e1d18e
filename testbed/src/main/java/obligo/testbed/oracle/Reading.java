package obligo.testbed.oracle;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import obligo.language.Comparison;
import obligo.language.Condition;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.TextPattern;
import obligo.language.Value;
import obligo.model.Event;
import obligo.model.FieldType;

/**
 * Gives the {@link Certainty} of tests and conditions, with no moment. It shares nothing with the
 * program's own reading of them.
 *
 * @param tested the event whose own fields they name
 * @param totals what is known of their aggregates
 */
record Reading(Binding binding, Occurrence tested, Map<Value.Aggregate, Bounds> totals) {
  Reading(Binding binding, Occurrence tested) {
    this(binding, tested, Map.of());
  }

  long ofAll(List<FieldTest> tests) {
    long all = Certainty.TRUE;
    for (int i = 0; i < tests.size() && all != Certainty.FALSE; i++) {
      all = Math.min(all, of(tests.get(i)));
    }
    return all;
  }

  private long of(FieldTest test) {
    if (test instanceof FieldTest.General(var condition)) {
      return of(condition);
    }
    Event event = tested.event();
    return event == null
        ? Certainty.UNKNOWN
        : Certainty.of(binding.passes(test, Binding.valueOf(event, test.simple().field())));
  }

  long of(Condition condition) {
    return switch (condition) {
      case Condition.Negation(var operand) -> -of(operand);
      case Condition.All(var parts) -> parts.stream().mapToLong(this::of).min().orElseThrow();
      case Condition.Any(var parts) -> parts.stream().mapToLong(this::of).max().orElseThrow();
      case Condition.Before(var event) -> tested.precedes(binding.get(event));
      case Condition.After(var event) -> binding.get(event).precedes(tested);
      default -> {
        long isThere = condition.leaves().mapToLong(this::isThere).min().orElseThrow();
        yield isThere == Certainty.TRUE ? ofValues(condition) : isThere;
      }
    };
  }

  private long isThere(Value value) {
    if (!(value instanceof Value.FieldValue read)) {
      return Certainty.TRUE;
    }
    Event event = holderOf(read).event();
    return event == null ? Certainty.UNKNOWN : Certainty.of(!read.field().isAbsentIn(event));
  }

  private long ofValues(Condition condition) {
    return switch (condition) {
      case Condition.Compare(var left, var comparison, var right) ->
          compare(left, comparison, right);
      case Condition.In(var value, boolean negated, var options) ->
          (negated ? -1 : 1)
              * options.stream()
                  .mapToLong(option -> compare(value, Comparison.EQUAL, option))
                  .max()
                  .orElseThrow();
      case Condition.Like(var field, var pattern) ->
          Certainty.of(fits(((Literal.Text) literal(field)).value(), pattern));
      default -> Certainty.TRUE;
    };
  }

  private long compare(Value left, Comparison comparison, Value right) {
    if (left instanceof Value.Constant
        || (left instanceof Value.FieldValue read && read.field().type() != FieldType.INT)) {
      return Certainty.of(literal(left).equals(literal(right)) == (comparison == Comparison.EQUAL));
    }
    return number(left).compare(comparison, number(right));
  }

  private Literal literal(Value value) {
    return value instanceof Value.FieldValue read
        ? Binding.valueOf(requireNonNull(holderOf(read).event()), read.field())
        : ((Value.Constant) value).literal();
  }

  private Bounds number(Value value) {
    return switch (value) {
      case Value.Numeral(var number) -> Bounds.exactly(number);
      case Value.FieldValue read -> Bounds.exactly(holderOf(read).number(read.field()));
      case Value.Arithmetic(var left, var operator, var right) ->
          number(left).apply(operator, number(right));
      case Value.Aggregate aggregate -> requireNonNull(totals.get(aggregate));
      case Value.Constant _ -> throw new IllegalArgumentException("no number: " + value);
    };
  }

  private Occurrence holderOf(Value.FieldValue read) {
    return read instanceof Value.BoundField bound ? binding.get(bound.event()) : tested;
  }

  private static boolean fits(String text, TextPattern pattern) {
    String regex =
        pattern
            .pattern()
            .codePoints()
            .mapToObj(c -> c == '*' ? ".*" : c == '?' ? "." : Pattern.quote(Character.toString(c)))
            .collect(Collectors.joining());
    int flags = Pattern.DOTALL | (pattern.ignoringCase() ? Pattern.CASE_INSENSITIVE : 0);
    return Pattern.compile(regex, flags).matcher(text).matches();
  }
}
