package obligo.monitor.settler;

import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;

/**
 * The fields of one type of event that some probe tests. The history keeps only these.
 *
 * @param words their slots among an event's words, ascending; and likewise the texts
 */
record KeptFields(EventType type, int[] words, int[] texts) {
  static KeptFields of(EventType type, Collection<Field> tested) {
    List<Field> fields = type.fields().stream().filter(tested::contains).toList();
    return new KeptFields(
        type,
        fields.stream().flatMapToInt(KeptFields::wordsOf).toArray(),
        fields.stream()
            .filter(each -> each.type() == FieldType.TEXT)
            .mapToInt(Field::slot)
            .toArray());
  }

  boolean covers(KeptFields other) {
    return covers(words, other.words) && covers(texts, other.texts);
  }

  /** An event to fill in. Its other fields stay empty. */
  Event blank() {
    return new Event(
        type.id(),
        new long[words.length == 0 ? 0 : words[words.length - 1] + 1],
        texts.length == 0 ? Event.NO_TEXTS : new String[texts[texts.length - 1] + 1]);
  }

  private static boolean covers(int[] slots, int[] others) {
    return IntStream.of(others).allMatch(other -> IntStream.of(slots).anyMatch(s -> s == other));
  }

  private static IntStream wordsOf(Field field) {
    return switch (field.type()) {
      case TEXT -> IntStream.empty();
      case UUID -> IntStream.of(field.slot(), field.slot() + 1);
      case INT, BOOL, NODE -> IntStream.of(field.slot());
    };
  }
}
