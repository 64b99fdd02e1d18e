package obligo.language;

import java.util.List;
import java.util.stream.Stream;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.Schema;

/** Finds out whether a rule reads a field that was added to its event after some schema. */
public final class FieldsRead {
  private final Schema earlier;
  private final List<Field> addedToTrigger;

  private FieldsRead(Trigger trigger, Schema earlier) {
    this.earlier = earlier;
    addedToTrigger = trigger instanceof Trigger.OnEvent on ? addedTo(on.type()) : List.of();
  }

  public static boolean includeOneAddedAfter(Schema earlier, Rule rule) {
    var search = new FieldsRead(rule.trigger(), earlier);
    return (rule.trigger() instanceof Trigger.OnEvent on && search.inTests(on.tests(), on.type()))
        || search.in(rule.formula());
  }

  private List<Field> addedTo(EventType type) {
    int known = type.id() < earlier.types().size() ? earlier.type(type.id()).added().size() : 0;
    return type.added().stream().skip(known).toList();
  }

  private boolean in(Formula formula) {
    boolean isHere =
        switch (formula) {
          case Formula.EventAtom atom -> inTests(atom.tests(), atom.type()) || in(atom.place());
          case Formula.StateAtom atom ->
              inTests(atom.tests(), atom.state().from()) || in(atom.place());
          case Formula.Holds(var condition) -> in(condition.leaves(), List.of());
          default -> false;
        };
    return isHere || formula.operands().stream().anyMatch(this::in);
  }

  private boolean in(Place place) {
    return switch (place) {
      case Place.Addressed(var field) -> addedToTrigger.contains(field);
      case Place.OfBound(var event, var field) -> addedTo(event.type()).contains(field);
      case Place.Named _, Place.Here _ -> false;
    };
  }

  private boolean in(Stream<Value> values, List<Field> own) {
    return values.anyMatch(
        value ->
            switch (value) {
              case Value.OwnField(var field) -> own.contains(field);
              case Value.BoundField(var event, var field) -> addedTo(event.type()).contains(field);
              case Value.FieldSummary(_, _, var field, var atom) ->
                  addedTo(atom.type()).contains(field);
              default -> false;
            });
  }

  private boolean inTests(List<FieldTest> tests, EventType type) {
    return tests.stream()
        .anyMatch(
            test ->
                switch (test) {
                  case FieldTest.Bound(var field, _, var other) ->
                      addedTo(type).contains(field) || addedToTrigger.contains(other);
                  case FieldTest.Simple simple -> addedTo(type).contains(simple.field());
                  case FieldTest.General(var condition) -> in(condition.leaves(), addedTo(type));
                });
  }
}
