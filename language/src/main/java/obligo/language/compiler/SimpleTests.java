package obligo.language.compiler;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import obligo.language.Condition;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.Value;
import obligo.model.Field;

/** Finds the conditions that can be {@linkplain FieldTest.Simple simple tests}. */
final class SimpleTests {
  private SimpleTests() {}

  static FieldTest simplest(Condition condition) {
    FieldTest general = new FieldTest.General(condition);
    return switch (condition) {
      case Condition.Compare(
              Value.OwnField(var field),
              var comparison,
              Value.BoundField(var event, var theirs)) ->
          event.isTrigger()
                  && !field.isOptional()
                  && !theirs.isOptional()
                  && field.declared().scale() == theirs.declared().scale()
              ? new FieldTest.Bound(field, comparison, theirs)
              : general;
      case Condition.Compare(Value.OwnField(var field), var comparison, var value) ->
          asKeptIn(field, value)
              .<FieldTest>map(literal -> new FieldTest.Constant(field, comparison, literal))
              .orElse(general);
      case Condition.In(Value.OwnField(var field), boolean negated, var options) when !negated -> {
        List<Literal> literals =
            options.stream().flatMap(option -> asKeptIn(field, option).stream()).toList();
        yield literals.size() == options.size() ? new FieldTest.OneOf(field, literals) : general;
      }
      default -> general;
    };
  }

  /** Empty unless the value is a constant that a required field can hold. */
  private static Optional<Literal> asKeptIn(Field field, Value value) {
    if (field.isOptional()) {
      return Optional.empty();
    }
    if (value instanceof Value.Numeral(var number)) {
      OptionalLong word = field.word(number);
      return word.isPresent() ? Optional.of(new Literal.Word(word.getAsLong())) : Optional.empty();
    }
    return value instanceof Value.Constant(_, var literal)
        ? Optional.of(literal)
        : Optional.empty();
  }
}
