package obligo.language;

import java.util.List;
import java.util.stream.Stream;
import obligo.model.EventType;
import obligo.model.Field;

/** Finds out whether a rule reads a field that was added to its event. */
public final class FieldsRead {
  private final List<Field> addedToTrigger;

  private FieldsRead(Trigger trigger) {
    addedToTrigger = trigger instanceof Trigger.OnEvent on ? on.type().added() : List.of();
  }

  public static boolean includeAnAddedOne(Rule rule) {
    var search = new FieldsRead(rule.trigger());
    return (rule.trigger() instanceof Trigger.OnEvent on && search.inTests(on.tests(), on.type()))
        || search.in(rule.formula());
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
      case Place.OfBound(var event, var field) -> event.type().added().contains(field);
      case Place.Named _, Place.Here _ -> false;
    };
  }

  private boolean in(Stream<Value> values, List<Field> own) {
    return values.anyMatch(
        value ->
            switch (value) {
              case Value.OwnField(var field) -> own.contains(field);
              case Value.BoundField(var event, var field) -> event.type().added().contains(field);
              case Value.FieldSummary(_, _, var field, var atom) ->
                  atom.type().added().contains(field);
              default -> false;
            });
  }

  private boolean inTests(List<FieldTest> tests, EventType type) {
    return tests.stream()
        .anyMatch(
            test ->
                switch (test) {
                  case FieldTest.Bound(var field, _, var other) ->
                      type.added().contains(field) || addedToTrigger.contains(other);
                  case FieldTest.Simple simple -> type.added().contains(simple.field());
                  case FieldTest.General(var condition) -> in(condition.leaves(), type.added());
                });
  }
}
