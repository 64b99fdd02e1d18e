package obligo.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import obligo.language.Condition;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.Truth;
import obligo.language.Value;
import obligo.logic.Bindings;
import obligo.logic.Occurrence;
import obligo.model.Event;
import obligo.model.Field;

/** The tests, besides the key, that a settler applies to its events. */
public final class Filter {
  private interface SimpleTest {
    boolean passes(Event event, Values arguments);
  }

  private final List<SimpleTest> simple = new ArrayList<>();
  private final List<Condition> general = new ArrayList<>();
  private final List<Field> fieldsRead = new ArrayList<>();
  private final Parameters parameters;

  Filter(List<FieldTest> tests, Parameters parameters) {
    this.parameters = parameters;
    for (FieldTest test : tests) {
      if (test instanceof FieldTest.Simple ofOneField) {
        fieldsRead.add(ofOneField.field());
      }
      switch (test) {
        case FieldTest.Constant(var field, var comparison, var value) ->
            simple.add((event, _) -> comparison.holds(compare(event, field, value), 0));
        case FieldTest.Bound(var field, var comparison, var triggerField) -> {
          Field parameter = parameters.fields().packed(triggerField);
          simple.add(
              (event, arguments) ->
                  comparison.holds(
                      compare(event, field, Literal.of(arguments.asEvent(), parameter)), 0));
        }
        case FieldTest.OneOf(var field, var values) -> {
          Set<Literal> options = Set.copyOf(values);
          simple.add((event, _) -> options.contains(Literal.of(event, field)));
        }
        case FieldTest.General(var condition) -> general.add(condition);
      }
    }
    for (Value leaf : new Condition.All(general).leaves().toList()) {
      if (leaf instanceof Value.OwnField(var field)) {
        fieldsRead.add(field);
      }
    }
  }

  List<Field> fieldsRead() {
    return fieldsRead;
  }

  /** Whether every event passes. */
  public boolean isEmpty() {
    return simple.isEmpty() && general.isEmpty();
  }

  boolean passes(Event event, int node, long epoch, int position, Values arguments) {
    for (int i = 0; i < simple.size(); i++) {
      if (!simple.get(i).passes(event, arguments)) {
        return false;
      }
    }
    if (general.isEmpty()) {
      return true;
    }
    Bindings bindings = Bindings.of(parameters.trigger(arguments));
    return bindings.test(general, new Occurrence(event, node, epoch, position)) == Truth.TRUE;
  }

  /** Only words are ordered. */
  private static int compare(Event event, Field field, Literal value) {
    if (value instanceof Literal.Word(long word)) {
      return Long.compare(event.words()[field.slot()], word);
    }
    return Literal.of(event, field).equals(value) ? 0 : 1;
  }
}
