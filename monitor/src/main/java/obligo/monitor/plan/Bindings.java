package obligo.monitor.plan;

import java.util.Arrays;
import java.util.List;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;

/**
 * The layout of a triggering event's values as words: its own words, then the digest of each text
 * that some atom compares with. Instances are judged on these alone, so they can be judged on a
 * node that has never seen the event.
 */
public final class Bindings {
  private Bindings() {}

  public static int width(EventType type) {
    return type.wordCount() + 2 * type.textCount();
  }

  public static int offset(EventType type, Field field) {
    return field.type() == FieldType.TEXT ? type.wordCount() + 2 * field.slot() : field.slot();
  }

  static long[] of(Event event, EventType type, List<Field> texts, Digests digests) {
    if (texts.isEmpty()) {
      return event.words();
    }
    long[] words = Arrays.copyOf(event.words(), width(type));
    for (int i = 0; i < texts.size(); i++) {
      digests.put(event, texts.get(i), words, offset(type, texts.get(i)));
    }
    return words;
  }
}
