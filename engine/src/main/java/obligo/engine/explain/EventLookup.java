package obligo.engine.explain;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.language.Condition;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.RuleSet;
import obligo.language.Truth;
import obligo.logic.Bindings;
import obligo.logic.Occurrence;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.Topology;

/** A {@link Lookup} about events, read by the declarations of the node that answers it. */
final class EventLookup {
  final Lookup lookup;

  private final Topology topology;
  private final EventType type;
  private final List<FieldTest> tests;
  private final List<Condition> conditions;
  private final Bindings trigger;
  private final List<Field> reported;

  EventLookup(Lookup lookup, RuleSet declared) {
    this.lookup = lookup;
    topology = declared.topology();
    type = declared.schema().type(lookup.name()).orElseThrow(() -> Lookup.unknown(lookup.name()));
    tests = lookup.testsOn(type, topology);
    var terms = new Terms(topology, type, new Occurrence(Event.UNDECLARED, 0, 0, 0));
    conditions = lookup.conditions().stream().map(terms::read).toList();
    trigger = Bindings.of(terms.trigger());
    reported =
        lookup.eachEvent().stream()
            .flatMap(List::stream)
            .distinct()
            .map(name -> Lookup.field(type, name))
            .toList();
  }

  boolean matches(Event event, int node, long epoch, int index) {
    return event.type() == type.id()
        && FieldTests.passes(tests, event, Event.UNDECLARED)
        && (conditions.isEmpty()
            || trigger.test(conditions, new Occurrence(event, node, epoch, index)) == Truth.TRUE);
  }

  /** The fields that are asked for and not absent, with their texts whole. */
  Map<String, String> report(Event match) {
    Map<String, String> fields = new LinkedHashMap<>();
    for (Field field : reported) {
      if (!field.isAbsentIn(match)) {
        fields.put(field.name(), Literals.write(Literal.of(match, field), field, topology));
      }
    }
    return fields;
  }
}
