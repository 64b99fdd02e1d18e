package obligo.monitor.plan;

import java.util.List;
import obligo.language.FieldTest;
import obligo.language.Place;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;
import org.jspecify.annotations.Nullable;

/**
 * All the probes that look for one key at one place. Whatever an event's rules ask along a strand
 * travels as a single obligation.
 *
 * @param trigger null for the rules that no event triggers
 * @param key the trigger's fields that make the key
 * @param constantKey the tests that make the key, if no field of the trigger does
 * @param sole for a probe that shares its obligation with no other, what sets it apart
 */
public record Strand(
    @Nullable EventType trigger,
    Place place,
    List<Field> key,
    List<FieldTest.Constant> constantKey,
    @Nullable Object sole) {

  public long keyHash(Event event) {
    return key.isEmpty() ? Keys.hash(constantKey) : Keys.hash(event, key);
  }

  /** Whether two events of one epoch are at all likely to have the same key. */
  public boolean keysRepeat() {
    for (Field field : key) {
      if (field.type() == FieldType.UUID) {
        return false;
      }
    }
    return true;
  }
}
