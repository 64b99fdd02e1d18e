package obligo.planner;

import java.util.List;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;

/**
 * One way in which settlers file events: those of a type, by some of their fields.
 *
 * @param id its place in {@link Plan#indexes}
 * @param key in the order of their names. With none, all events of the type share one key
 */
public record Index(int id, QueryName name, EventType type, List<Field> key) {
  /** Gives the sink an event's key. If a field of it is absent, it gives nothing and is false. */
  public boolean key(Event event, ValueSink sink) {
    int size = key.size();
    for (int i = 0; i < size; i++) {
      if (key.get(i).isAbsentIn(event)) {
        return false;
      }
    }
    for (int i = 0; i < size; i++) {
      sink.field(event, key.get(i));
    }
    return true;
  }
}
