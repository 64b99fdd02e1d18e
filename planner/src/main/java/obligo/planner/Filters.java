package obligo.planner;

import java.util.List;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.model.Event;
import obligo.model.Field;

/** Applies tests to saved events. */
final class Filters {
  private Filters() {}

  static boolean passes(List<FieldTest> tests, Event event, Event arguments) {
    for (int i = 0; i < tests.size(); i++) {
      if (!passes(tests.get(i), event, arguments)) {
        return false;
      }
    }
    return true;
  }

  private static boolean passes(FieldTest test, Event event, Event arguments) {
    return switch (test.simple()) {
      case FieldTest.Constant(var field, var comparison, var value) ->
          comparison.holds(compare(valueOf(event, field), value), 0);
      case FieldTest.Bound(var field, var comparison, var parameter) ->
          comparison.holds(compare(valueOf(event, field), valueOf(arguments, parameter)), 0);
      case FieldTest.OneOf(var field, var values) -> values.contains(valueOf(event, field));
    };
  }

  /** Only words are ordered. */
  private static int compare(Literal left, Literal right) {
    if (left instanceof Literal.Word(long a) && right instanceof Literal.Word(long b)) {
      return Long.compare(a, b);
    }
    return left.equals(right) ? 0 : 1;
  }

  static Literal valueOf(Event event, Field field) {
    int slot = field.slot();
    return switch (field.type()) {
      case INT, BOOL, NODE -> new Literal.Word(event.words()[slot]);
      case TEXT -> new Literal.Text(event.texts()[slot]);
      case UUID -> new Literal.Uuid(event.words()[slot], event.words()[slot + 1]);
    };
  }
}
