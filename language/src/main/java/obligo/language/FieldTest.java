package obligo.language;

import java.util.List;
import obligo.model.Field;

/** One condition on a field of an event. */
public sealed interface FieldTest {
  Field field();

  /** Compares with a constant. */
  record Constant(Field field, Comparison comparison, Literal value) implements FieldTest {}

  record OneOf(Field field, List<Literal> values) implements FieldTest {}

  /** Compares with a field of the triggering event. */
  record Bound(Field field, Comparison comparison, Field triggerField) implements FieldTest {}
}
