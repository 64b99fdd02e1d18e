package obligo.monitor.pool;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.bits.WordColumn;
import obligo.monitor.letters.Series;
import obligo.monitor.letters.Values;

/**
 * Packs some fields of the events of one type. Their order within an epoch means nothing, so where
 * there are many, they are sorted by the first field and go column by column. Texts go as a {@link
 * Series}, and so do numbers where there are few.
 *
 * <pre>
 * rows = count, ((uuids, series)* | column*, series*)
 * </pre>
 */
final class Rows {
  private static final int LEAST_FOR_COLUMNS = 16;

  /** Equal values take no bits, so the length of a letter would not bound what it unpacks to. */
  private static final int MOST_IN_COLUMNS = 1 << 16;

  private final EventType type;
  private final List<Field> uuids;
  private final List<Field> others;
  private final List<Field> texts;
  private final List<Integer> slots = new ArrayList<>();

  Rows(EventType type, List<Field> fields) {
    this.type = type;
    this.uuids = fields.stream().filter(field -> field.type() == FieldType.UUID).toList();
    this.others = fields.stream().filter(field -> field.type() != FieldType.UUID).toList();
    this.texts = fields.stream().filter(field -> field.type() == FieldType.TEXT).toList();
    for (Field field : fields) {
      switch (field.type()) {
        case INT, BOOL, NODE -> slots.add(field.slot());
        case UUID -> slots.addAll(List.of(field.slot(), field.slot() + 1));
        case TEXT -> {}
      }
    }
  }

  /** Leaves out the events of other types. */
  void write(List<Event> all, BitWriter out) {
    List<Event> events = new ArrayList<>(all);
    events.removeIf(event -> event.type() != type.id());
    out.writeSmall(events.size());
    boolean inColumns = inColumns(events.size());
    if (inColumns) {
      int first = slots.getFirst();
      events.sort(Comparator.comparingLong(event -> event.words()[first] ^ Long.MIN_VALUE));
      for (int slot : slots) {
        WordColumn.write(events.stream().mapToLong(event -> event.words()[slot]).toArray(), out);
      }
    }
    Series series = new Series(inColumns ? texts : others);
    for (Event event : events) {
      Values.write(event, inColumns ? List.of() : uuids, out);
      series.write(event, out);
    }
  }

  List<Event> read(BitReader in) {
    int count = in.readAtMost(Integer.MAX_VALUE);
    List<Event> events = new ArrayList<>();
    boolean inColumns = inColumns(count);
    List<long[]> columns = new ArrayList<>();
    while (inColumns && columns.size() < slots.size()) {
      columns.add(WordColumn.read(count, in));
    }
    Series series = new Series(inColumns ? texts : others);
    for (int row = 0; row < count; row++) {
      Event event = type.blank();
      for (int column = 0; column < columns.size(); column++) {
        event.words()[slots.get(column)] = columns.get(column)[row];
      }
      Values.read(event, inColumns ? List.of() : uuids, in);
      series.read(event, in);
      events.add(event);
    }
    return events;
  }

  private boolean inColumns(int count) {
    return count >= LEAST_FOR_COLUMNS && count <= MOST_IN_COLUMNS && !slots.isEmpty();
  }
}
