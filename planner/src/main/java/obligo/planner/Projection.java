package obligo.planner;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import obligo.model.DeclaredType;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;

/**
 * The fields of an event that must travel.
 *
 * @param packed a type with only those, whose events are the {@link Values} that are sent
 */
public record Projection(EventType type, List<Field> fields, EventType packed) {
  public static Projection of(EventType type, Stream<Field> wanted) {
    List<Field> fields = wanted.distinct().sorted(Comparator.comparing(Field::name)).toList();
    SequencedMap<String, DeclaredType> declared = new LinkedHashMap<>();
    fields.forEach(field -> declared.put(field.name(), field.declared()));
    return new Projection(type, fields, EventType.declare(type.id(), type.name(), declared));
  }

  public Values pack(Event event) {
    Event small = copy(event, fields, packed.blank(), packed.fields());
    return new Values(small.words(), small.texts());
  }

  /** An event of the whole type. Only the projected fields may be read. */
  public Event unpack(Values values) {
    return copy(values.asEvent(), packed.fields(), type.blank(), fields);
  }

  /** The same field, as the {@link Values} have it. */
  public Field packed(Field field) {
    return packed.fields().get(fields.indexOf(field));
  }

  private static Event copy(Event source, List<Field> from, Event blank, List<Field> to) {
    for (int i = from.size() - 1; i >= 0; i--) {
      Field field = from.get(i);
      if (field.isAbsentIn(source)) {
        to.get(i).leaveOutOf(blank);
      } else {
        copy(source, field, blank, to.get(i).slot());
      }
    }
    return blank;
  }

  private static void copy(Event source, Field field, Event blank, int slot) {
    switch (field.type()) {
      case INT, BOOL, NODE -> blank.words()[slot] = source.words()[field.slot()];
      case UUID -> System.arraycopy(source.words(), field.slot(), blank.words(), slot, 2);
      case TEXT -> blank.texts()[slot] = source.texts()[field.slot()];
    }
  }
}
