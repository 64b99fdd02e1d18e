package obligo.model;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A declared event.
 *
 * @param id its place in the {@link Schema}
 * @param wordCount the length of an event's words
 * @param textCount the length of an event's texts
 */
public record EventType(int id, String name, List<Field> fields, int wordCount, int textCount) {
  /** An event whose fields are all required, and may hold any value of their types. */
  public static EventType of(int id, String name, Map<String, FieldType> fields) {
    Map<String, DeclaredType> declared = new LinkedHashMap<>();
    fields.forEach((field, type) -> declared.put(field, DeclaredType.of(type)));
    return declare(id, name, declared);
  }

  /** Gives each field its slots, in the order of declaration. */
  public static EventType declare(int id, String name, Map<String, DeclaredType> declared) {
    List<Field> fields = new ArrayList<>();
    int words = 0;
    int texts = 0;
    for (var entry : declared.entrySet()) {
      DeclaredType type = entry.getValue();
      int absenceSlot = type.optional() ? words++ : -1;
      int slot = type.stored() == FieldType.TEXT ? texts : words;
      fields.add(new Field(entry.getKey(), type, slot, absenceSlot));
      switch (type.stored()) {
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

  /**
   * Whether each field is of a {@linkplain DeclaredType#isPlain plain} type, and none is nested.
   */
  public boolean isFlat() {
    for (Field field : fields) {
      if (!field.declared().isPlain() || field.name().indexOf('.') >= 0) {
        return false;
      }
    }
    return true;
  }
}
