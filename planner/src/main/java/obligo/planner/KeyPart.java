package obligo.planner;

import static java.util.Objects.requireNonNull;

import java.util.OptionalLong;
import obligo.language.Conditions;
import obligo.language.Literal;
import obligo.language.Value;
import obligo.logic.Bindings;
import obligo.logic.Occurrence;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;
import org.jspecify.annotations.Nullable;

/** Where an instance gets one field of a key. */
public sealed interface KeyPart {
  default void write(@Nullable Event trigger, ValueSink sink) {
    switch (this) {
      case OfTrigger(var field) -> sink.field(requireNonNull(trigger), field);
      case Fixed(var value) -> sink.literal(value);
      case Computed computed ->
          sink.literal(computed.given(Bindings.of(new Occurrence(trigger, 0, 0, 0))).value());
    }
  }

  record Fixed(Literal value) implements KeyPart {}

  record OfTrigger(Field field) implements KeyPart {}

  /** Any other value, which must be put in the form that the key's field has. */
  record Computed(Value value, Field field) implements KeyPart {
    Fixed given(Bindings bindings) {
      return switch (bindings.read(value)) {
        case Conditions.Exact(var literal) -> new Fixed(literal);
        case Conditions.Numeric(var number) -> {
          OptionalLong word = field.word(number.least().number());
          yield word.isPresent() ? new Fixed(new Literal.Word(word.getAsLong())) : impossible();
        }
        case Conditions.Missing _ -> impossible();
      };
    }

    /** A value of another type, which makes a key that no event has. */
    private Fixed impossible() {
      return new Fixed(
          field.type() == FieldType.TEXT
              ? new Literal.Word(-1)
              : new Literal.Text("no value that this field can hold"));
    }
  }
}
