package obligo.language;

import java.util.List;
import obligo.model.Field;

/** One of the tests that an event must all pass. */
public sealed interface FieldTest {
  /** This test, for code that is given only rules of the {@linkplain BasicForms basic forms}. */
  default Simple simple() {
    if (this instanceof Simple simple) {
      return simple;
    }
    throw BasicForms.unexpected(this);
  }

  /**
   * A test that an index can serve. It reads no optional field, and its two sides have one scale,
   * so it compares values just as events keep them.
   */
  sealed interface Simple extends FieldTest {
    Field field();
  }

  /** Compares with a constant. */
  record Constant(Field field, Comparison comparison, Literal value) implements Simple {}

  record OneOf(Field field, List<Literal> values) implements Simple {}

  /** Compares with a field of the triggering event. */
  record Bound(Field field, Comparison comparison, Field triggerField) implements Simple {}

  /** Any other test. Its condition is never a {@link Condition.All}, which makes several tests. */
  record General(Condition condition) implements FieldTest {}
}
