package obligo.language;

import java.util.List;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;

/** The meaning of conditions and values, given what is known of the events that they name. */
public final class Conditions {
  private Conditions() {}

  /** What is known of a value. */
  public sealed interface Reading {
    /** A field of a saved event. */
    static Reading of(Event event, Field field) {
      if (field.isAbsentIn(event)) {
        return Missing.ABSENT;
      }
      return field.type() == FieldType.INT
          ? new Numeric(NumberRange.exactly(field.number(event.words()[field.slot()])))
          : new Exact(Literal.of(event, field));
    }
  }

  public enum Missing implements Reading {
    /** It reads an optional field that was left out. */
    ABSENT,

    /** It reads a field of an event that an incomplete epoch may hide, and no absent one. */
    HIDDEN
  }

  public record Numeric(NumberRange range) implements Reading {}

  /** A text, a bool, a uuid or a node. */
  public record Exact(Literal literal) implements Reading {}

  /** What a condition may ask about. */
  public interface Facts {
    /** Reads a {@link Value.FieldValue} or a {@link Value.Aggregate}. */
    Reading read(Value leaf);

    /** The truth of a {@link Condition.Before} or a {@link Condition.After}. */
    default Truth order(Condition test) {
      throw new IllegalArgumentException("No event is bound here: " + test);
    }
  }

  /** Whether a saved event passes a test that names no bound event, such as a trigger's. */
  public static boolean passes(Condition test, Event event) {
    return truth(test, leaf -> Reading.of(event, ((Value.OwnField) leaf).field())) == Truth.TRUE;
  }

  public static Truth truth(Condition condition, Facts facts) {
    return switch (condition) {
      case Condition.Compare(var left, var comparison, var right) ->
          compare(read(left, facts), comparison, read(right, facts));
      case Condition.In(var value, boolean negated, var options) -> {
        Reading left = read(value, facts);
        // What is absent is neither in a list nor out of it, so one is not the other's negation.
        Comparison comparison = negated ? Comparison.NOT_EQUAL : Comparison.EQUAL;
        Truth truth = Truth.of(negated);
        for (int i = 0; i < options.size() && truth != Truth.of(!negated); i++) {
          Truth next = compare(left, comparison, read(options.get(i), facts));
          truth = negated ? truth.and(next) : truth.or(next);
        }
        yield truth;
      }
      case Condition.Like(var field, var pattern) -> {
        Reading reading = facts.read(field);
        yield reading instanceof Exact(Literal.Text(String text))
            ? Truth.of(pattern.fits(text))
            : isPresent(reading);
      }
      case Condition.Has(var field) -> isPresent(facts.read(field));
      case Condition.Before _, Condition.After _ -> facts.order(condition);
      case Condition.Negation(var operand) -> truth(operand, facts).not();
      case Condition.All(var operands) -> all(operands, facts);
      case Condition.Any(var operands) -> any(operands, facts);
    };
  }

  public static Reading read(Value value, Facts facts) {
    return switch (value) {
      case Value.Numeral(var number) -> new Numeric(NumberRange.exactly(number));
      case Value.Constant(_, var literal) -> new Exact(literal);
      case Value.FieldValue _, Value.Aggregate _ -> facts.read(value);
      case Value.Arithmetic(var leftValue, var operator, var rightValue) -> {
        Reading left = read(leftValue, facts);
        Reading right = read(rightValue, facts);
        if (left instanceof Numeric(var x) && right instanceof Numeric(var y)) {
          yield new Numeric(x.apply(operator, y));
        }
        yield left == Missing.ABSENT || right == Missing.ABSENT ? Missing.ABSENT : Missing.HIDDEN;
      }
    };
  }

  private static Truth compare(Reading left, Comparison comparison, Reading right) {
    if (left instanceof Missing || right instanceof Missing) {
      return isPresent(left).and(isPresent(right));
    }
    return left instanceof Numeric(var x) && right instanceof Numeric(var y)
        ? x.compare(comparison, y)
        : Truth.of(left.equals(right) == (comparison == Comparison.EQUAL));
  }

  private static Truth isPresent(Reading reading) {
    return reading == Missing.HIDDEN ? Truth.UNKNOWN : Truth.of(reading != Missing.ABSENT);
  }

  public static Truth all(List<Condition> conditions, Facts facts) {
    Truth all = Truth.TRUE;
    for (int i = 0; i < conditions.size() && all != Truth.FALSE; i++) {
      all = all.and(truth(conditions.get(i), facts));
    }
    return all;
  }

  private static Truth any(List<Condition> conditions, Facts facts) {
    Truth any = Truth.FALSE;
    for (int i = 0; i < conditions.size() && any != Truth.TRUE; i++) {
      any = any.or(truth(conditions.get(i), facts));
    }
    return any;
  }
}
