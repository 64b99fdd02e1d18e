package obligo.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * A declared event.
 *
 * @param id its place in the {@link Schema}
 * @param wordCount the length of an event's words
 * @param textCount the length of an event's texts
 */
public record EventType(int id, String name, List<Field> fields, int wordCount, int textCount) {
  /** Gives each field its slot, in the order of declaration. */
  public static EventType of(int id, String name, SequencedMap<String, FieldType> declared) {
    List<Field> fields = new ArrayList<>();
    int words = 0;
    int texts = 0;
    for (var entry : declared.entrySet()) {
      FieldType type = entry.getValue();
      fields.add(new Field(entry.getKey(), type, type == FieldType.TEXT ? texts : words));
      switch (type) {
        case TEXT -> texts++;
        case UUID -> words += 2;
        case INT, BOOL, NODE -> words++;
      }
    }
    return new EventType(id, name, List.copyOf(fields), words, texts);
  }

  /** An event of this type for its maker to fill in. Its texts are null until then. */
  public Event blank() {
    return new Event(
        id, new long[wordCount], textCount == 0 ? Event.NO_TEXTS : new String[textCount]);
  }

  public Optional<Field> field(String name) {
    return fields.stream().filter(field -> field.name().equals(name)).findFirst();
  }
}
