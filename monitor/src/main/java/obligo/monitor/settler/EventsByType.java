package obligo.monitor.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.monitor.plan.Digests;
import org.jspecify.annotations.Nullable;

/**
 * One epoch, sorted for all the indexes and states that read it. Each visits only the events of its
 * own type, and a text is digested once, however many of them read it.
 */
final class EventsByType {
  /** The events of one type. */
  private static final class OfType {
    final IntArrayList places = new IntArrayList();

    /** By the slot of a text field, two words for each event. */
    long[] @Nullable [] textDigests = new long[0][];
  }

  private static final OfType NO_EVENTS = new OfType();

  private final Batch batch;
  private final List<Event> events;
  private final Digests digests;

  /** One place further on than the type's id, since that of an undeclared event is -1. */
  private @Nullable OfType[] byType = new OfType[8];

  EventsByType(Batch batch, Digests digests) {
    this.batch = batch;
    this.events = batch.events();
    this.digests = digests;
    for (int place = 0; place < events.size(); place++) {
      int at = events.get(place).type() + 1;
      byType = at < byType.length ? byType : Arrays.copyOf(byType, 2 * at);
      OfType same = byType[at];
      if (same == null) {
        same = new OfType();
        byType[at] = same;
      }
      same.places.add(place);
    }
  }

  Batch batch() {
    return batch;
  }

  /** Where the events of a type are in the batch, in ascending order. */
  IntArrayList places(EventType type) {
    return of(type).places;
  }

  /** How many events the commonest type has. */
  int mostOfOneType() {
    int most = 0;
    for (OfType each : byType) {
      most = Math.max(most, each == null ? 0 : each.places.size());
    }
    return most;
  }

  /**
   * Writes the words of some fields into a row for each event of a type. The first row begins at
   * {@code at}, and the others follow at intervals of {@code stride}.
   *
   * @param from with {@code to}, which events: both count only those of this type
   */
  void putRows(
      EventType type, List<Field> fields, int from, int to, long[] rows, int at, int stride) {
    OfType ofType = of(type);
    for (Field field : fields) {
      long[] texts = field.type() == FieldType.TEXT ? textDigests(ofType, field) : null;
      for (int i = from, row = at; i < to; i++, row += stride) {
        if (texts == null) {
          digests.put(events.get(ofType.places.getInt(i)), field, rows, row);
        } else {
          rows[row] = texts[2 * i];
          rows[row + 1] = texts[2 * i + 1];
        }
      }
      at += Digests.width(field);
    }
  }

  private long[] textDigests(OfType ofType, Field field) {
    if (field.slot() >= ofType.textDigests.length) {
      ofType.textDigests = Arrays.copyOf(ofType.textDigests, field.slot() + 1);
    }
    long[] words = ofType.textDigests[field.slot()];
    if (words == null) {
      words = new long[2 * ofType.places.size()];
      for (int i = 0; i < ofType.places.size(); i++) {
        digests.put(events.get(ofType.places.getInt(i)), field, words, 2 * i);
      }
      ofType.textDigests[field.slot()] = words;
    }
    return words;
  }

  private OfType of(EventType type) {
    OfType known = type.id() + 1 < byType.length ? byType[type.id() + 1] : null;
    return known == null ? NO_EVENTS : known;
  }
}
