package obligo.testbed.oracle;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.language.BasicForms;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Literal;
import obligo.language.Place;
import obligo.language.Value;
import obligo.language.Variable;
import obligo.model.Event;
import obligo.model.Field;

/**
 * The bound events, which give tests and places their values.
 *
 * @param bound by the depth of their variables. The basic forms need only the other two
 */
record Binding(int here, Event trigger, Map<Integer, Occurrence> bound) {
  /** For rules that no event triggers, and so never ask. */
  static final Binding NONE = new Binding(-1, Event.UNDECLARED);

  Binding(int here, Event trigger) {
    this(here, trigger, Map.of());
  }

  static Binding of(Occurrence trigger) {
    return new Binding(trigger.node(), requireNonNull(trigger.event()), Map.of(0, trigger));
  }

  Binding with(Variable variable, Occurrence occurrence) {
    Map<Integer, Occurrence> more = new HashMap<>(bound);
    more.put(variable.depth(), occurrence);
    return new Binding(here, trigger, more);
  }

  Occurrence get(Variable variable) {
    return requireNonNull(bound.get(variable.depth()));
  }

  long lastEpoch() {
    return bound.values().stream().mapToLong(Occurrence::epoch).max().orElse(-1);
  }

  /** Whether the atom names a field of a stand-in. */
  boolean hidesFieldsOf(Formula.Atom atom) {
    for (FieldTest test : atom.tests()) {
      if (test instanceof FieldTest.General(var condition)
          && condition
              .leaves()
              .anyMatch(leaf -> leaf instanceof Value.BoundField(var of, _) && isStandIn(of))) {
        return true;
      }
    }
    return atom.place() instanceof Place.OfBound(var of, _) && isStandIn(of);
  }

  private boolean isStandIn(Variable variable) {
    return get(variable).event() == null;
  }

  /** The place of a stand-in is all the nodes, and so is that of an event that is not bound yet. */
  List<Integer> members(Place place, int nodes) {
    if (!(place instanceof Place.OfBound(var of, Field field))) {
      return members(place);
    }
    Event event = bound.containsKey(of.depth()) ? get(of).event() : null;
    return event == null ? IntStream.range(0, nodes).boxed().toList() : namedBy(event, field);
  }

  List<Integer> members(Place place) {
    return switch (place) {
      case Place.Named named -> named.members();
      case Place.Here _ -> List.of(here);
      case Place.Addressed(Field field) -> namedBy(trigger, field);
      default -> throw BasicForms.unexpected(place);
    };
  }

  private static List<Integer> namedBy(Event event, Field field) {
    return field.isAbsentIn(event) ? List.of() : List.of((int) event.words()[field.slot()]);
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
