package obligo.engine.late;

import java.util.List;
import obligo.language.Condition;
import obligo.language.Conditions;
import obligo.language.Conditions.Missing;
import obligo.language.Conditions.Reading;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Literal;
import obligo.language.Truth;
import obligo.language.Value;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;
import org.jspecify.annotations.Nullable;

/** An atom's tests, for one instance. Of the bound events, only the trigger is known. */
final class Matcher {
  /** The value is {@link #comparable}. */
  record Equality(Field field, Object value) {}

  private final int type;
  private final @Nullable Event trigger;
  private final List<Condition> tests;

  Matcher(Formula.EventAtom atom, @Nullable Event trigger) {
    this.type = atom.type().id();
    this.trigger = trigger;
    this.tests = atom.tests().stream().map(it -> conditionOf(it, trigger)).toList();
  }

  int type() {
    return type;
  }

  /** Wherever it lies. */
  Truth matches(Event event) {
    return matches(event, 0);
  }

  /** If it lies so many epochs after the trigger's. In that very epoch its order is unknown. */
  Truth matches(Event event, long epochsAfter) {
    var facts = new Known(event, trigger, epochsAfter);
    return tests.stream().map(test -> Conditions.truth(test, facts)).reduce(Truth.TRUE, Truth::and);
  }

  /** A value that every match has, if any is known. */
  @Nullable Equality key() {
    for (Condition test : tests) {
      if (test instanceof Condition.Compare compare && compare.isKey()) {
        Reading value = Conditions.read(compare.right(), new Known(Event.UNDECLARED, trigger, 0));
        if (value != Missing.HIDDEN) {
          return new Equality(((Value.OwnField) compare.left()).field(), comparable(value));
        }
      }
    }
    return null;
  }

  /** Equal for equal values, whatever their scales. */
  static Object comparable(Reading exact) {
    return exact instanceof Conditions.Numeric(var range)
        ? range.least().number().stripTrailingZeros()
        : exact;
  }

  private static Condition conditionOf(FieldTest test, @Nullable Event trigger) {
    return switch (test) {
      case FieldTest.General(var condition) -> condition;
      case FieldTest.Constant(var field, var comparison, var value) ->
          new Condition.Compare(new Value.OwnField(field), comparison, valueOf(value, field));
      case FieldTest.OneOf(var field, var values) ->
          new Condition.In(
              new Value.OwnField(field),
              /* negated= */ false,
              values.stream().map(it -> valueOf(it, field)).toList());
      case FieldTest.Bound(var field, var comparison, var triggerField) ->
          trigger == null
              ? new Condition.All(List.of())
              : new Condition.Compare(
                  new Value.OwnField(field),
                  comparison,
                  valueOf(Literal.of(trigger, triggerField), field));
    };
  }

  private static Value valueOf(Literal literal, Field field) {
    return field.type() == FieldType.INT && literal instanceof Literal.Word(long word)
        ? new Value.Numeral(field.number(word))
        : new Value.Constant(field.type(), literal);
  }

  private record Known(Event event, @Nullable Event trigger, long epochsAfter)
      implements Conditions.Facts {
    @Override
    public Reading read(Value leaf) {
      return switch (leaf) {
        case Value.OwnField(var field) -> Reading.of(event, field);
        case Value.BoundField(var bound, var field) when bound.isTrigger() ->
            trigger == null ? Missing.HIDDEN : Reading.of(trigger, field);
        default -> Missing.HIDDEN;
      };
    }

    @Override
    public Truth order(Condition test) {
      return switch (test) {
        case Condition.Before(var other) when other.isTrigger() && epochsAfter != 0 ->
            Truth.of(epochsAfter < 0);
        case Condition.After(var other) when other.isTrigger() && epochsAfter != 0 ->
            Truth.of(epochsAfter > 0);
        default -> Truth.UNKNOWN;
      };
    }
  }
}
