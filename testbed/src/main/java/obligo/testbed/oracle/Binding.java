package obligo.testbed.oracle;

import java.util.List;
import obligo.language.BasicForms;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.Place;
import obligo.model.Event;
import obligo.model.Field;

/** The triggering event and its node, which give tests and places their values. */
record Binding(int here, Event trigger) {
  /** For rules that no event triggers, and so never ask. */
  static final Binding NONE = new Binding(-1, Event.UNDECLARED);

  List<Integer> members(Place place) {
    return switch (place) {
      case Place.Named named -> named.members();
      case Place.Here _ -> List.of(here);
      case Place.Addressed(Field field) -> List.of((int) trigger.words()[field.slot()]);
      default -> throw BasicForms.unexpected(place);
    };
  }

  boolean passesAll(List<FieldTest> tests, Event event) {
    for (FieldTest test : tests) {
      if (!passes(test, valueOf(event, test.simple().field()))) {
        return false;
      }
    }
    return true;
  }

  boolean passes(FieldTest test, Literal value) {
    return switch (test.simple()) {
      case FieldTest.Constant(_, var comparison, var other) -> holds(value, comparison, other);
      case FieldTest.OneOf(_, var options) -> options.contains(value);
      case FieldTest.Bound(_, var comparison, var field) ->
          holds(value, comparison, valueOf(trigger, field));
    };
  }

  static Literal valueOf(Event event, Field field) {
    int slot = field.slot();
    return switch (field.type()) {
      case TEXT -> new Literal.Text(event.texts()[slot]);
      case UUID -> new Literal.Uuid(event.words()[slot], event.words()[slot + 1]);
      case INT, BOOL, NODE -> new Literal.Word(event.words()[slot]);
    };
  }

  private static boolean holds(Literal left, Comparison comparison, Literal right) {
    if (left instanceof Literal.Word(long a) && right instanceof Literal.Word(long b)) {
      return comparison.holds(a, b);
    }
    return left.equals(right) == (comparison == Comparison.EQUAL);
  }
}
