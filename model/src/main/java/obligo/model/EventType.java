package obligo.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * A declared event. It stays equal to itself when fields are added, so that no rule or state counts
 * as changed by that.
 *
 * @param id its place in the {@link Schema}
 * @param wordCount the length of an event's words
 * @param textCount the length of an event's texts
 * @param firstFields how many it was first declared with. The others were added to a running
 *     cluster
 */
public record EventType(
    int id, String name, List<Field> fields, int wordCount, int textCount, int firstFields) {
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
    return new EventType(id, name, List.copyOf(fields), words, texts, fields.size());
  }

  public EventType firstDeclaredWith(int count) {
    return new EventType(id, name, fields, wordCount, textCount, count);
  }

  public List<Field> added() {
    return fields.subList(firstFields, fields.size());
  }

  /** As it was when only so many fields had been added. */
  public EventType form(int added) {
    if (firstFields + added == fields.size()) {
      return this;
    }
    LinkedHashMap<String, DeclaredType> declared = new LinkedHashMap<>();
    fields
        .subList(0, firstFields + added)
        .forEach(field -> declared.put(field.name(), field.declared()));
    return declare(id, name, declared).firstDeclaredWith(firstFields);
  }

  /** An event of any of its forms, with just these fields. */
  public Event fit(Event event) {
    int had = event.words().length;
    if (had == wordCount) {
      return event;
    }
    var fitted =
        new Event(
            event.type(),
            Arrays.copyOf(event.words(), wordCount),
            Arrays.copyOf(event.texts(), textCount));
    for (Field field : added()) {
      if (field.absenceSlot() >= had) {
        field.leaveOutOf(fitted);
      }
    }
    return fitted;
  }

  /** Whether this is that type, perhaps with more fields at its end. */
  public boolean hasAllOf(EventType other) {
    return equals(other)
        && fields.size() >= other.fields.size()
        && fields.subList(0, other.fields.size()).equals(other.fields);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof EventType that
        && id == that.id
        && name.equals(that.name)
        && fields.subList(0, firstFields).equals(that.fields.subList(0, that.firstFields));
  }

  @Override
  public int hashCode() {
    return Objects.hash(id, name, fields.subList(0, firstFields));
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
