package obligo.monitor.explain;

import java.util.List;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.model.Event;
import obligo.model.Field;

/** Runs tests on events as they were saved. Monitors run them on digests instead. */
final class FieldTests {
  private FieldTests() {}

  static Literal valueOf(Event event, Field field) {
    int slot = field.slot();
    return switch (field.type()) {
      case INT, BOOL, NODE -> new Literal.Word(event.words()[slot]);
      case UUID -> new Literal.Uuid(event.words()[slot], event.words()[slot + 1]);
      case TEXT -> new Literal.Text(event.texts()[slot]);
    };
  }

  static boolean passes(List<FieldTest> tests, Event event, Event trigger) {
    return tests.stream().allMatch(test -> passes(test, valueOf(event, test.field()), trigger));
  }

  private static boolean passes(FieldTest test, Literal value, Event trigger) {
    return switch (test) {
      case FieldTest.Bound(_, var comparison, var other) ->
          holds(comparison, value, valueOf(trigger, other));
      case FieldTest.Constant(_, var comparison, var constant) ->
          holds(comparison, value, constant);
      case FieldTest.OneOf(_, var values) -> values.contains(value);
    };
  }

  private static boolean holds(Comparison comparison, Literal left, Literal right) {
    return (left instanceof Literal.Word(long one) && right instanceof Literal.Word(long other))
        ? comparison.holds(one, other)
        : left.equals(right) == (comparison == Comparison.EQUAL);
  }
}
