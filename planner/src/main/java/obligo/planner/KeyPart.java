package obligo.planner;

import obligo.language.Literal;
import obligo.model.Field;

/** Where an instance gets one field of a key. */
public sealed interface KeyPart {
  record Fixed(Literal value) implements KeyPart {}

  record OfTrigger(Field field) implements KeyPart {}
}
