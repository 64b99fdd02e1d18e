package obligo.planner;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.model.Field;
import obligo.model.FieldType;

/**
 * The fields of a trigger that a query reads, laid out anew as its arguments. So the query says
 * nothing of the trigger's type, and rules with different triggers can share it.
 */
final class Parameters {
  private final Map<Field, Field> byTriggerField = new LinkedHashMap<>();
  private int words;
  private int texts;

  /** The field of {@link Values#asEvent} that will hold this field of the trigger. */
  Field of(Field triggerField) {
    return byTriggerField.computeIfAbsent(triggerField, field -> next(field.type()));
  }

  private Field next(FieldType type) {
    var field =
        new Field("$" + byTriggerField.size(), type, type == FieldType.TEXT ? texts : words);
    switch (type) {
      case TEXT -> texts++;
      case UUID -> words += 2;
      case INT, BOOL, NODE -> words++;
    }
    return field;
  }

  List<Field> triggerFields() {
    return List.copyOf(byTriggerField.keySet());
  }
}
