package obligo.monitor.letters;

import java.util.List;
import obligo.language.Literal;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.plan.Keys;
import org.jspecify.annotations.Nullable;

/**
 * Names texts and uuids that a stream has lately carried by their place in a table. It is for
 * values that cannot go as fingerprints, above all the keys of states, which tend to come again and
 * again. The writer and the reader each keep one. A value's hash is its place, and it evicts what
 * was there.
 */
final class Glossary {
  private static final int PLACE_BITS = 10;
  private static final int LONGEST_TEXT = 256;

  private record Entry(List<Field> fields, List<Literal> values) {}

  private @Nullable Entry @Nullable [] entries;

  /** Whatever it does not know is spelled out in the series, which must be of the same fields. */
  void write(Event event, List<Field> fields, Series spelling, BitWriter out) {
    if (areBulky(fields)) {
      int place = placeOf(event, fields);
      Entry entry = entryOf(event, fields);
      boolean known = entry.equals(entries()[place]);
      out.write(known);
      if (known) {
        out.write(place, PLACE_BITS);
        return;
      }
      learn(place, entry);
    }
    spelling.write(event, out);
  }

  /** Fills in these fields of a blank event. */
  void read(Event blank, List<Field> fields, Series spelling, BitReader in) {
    if (!areBulky(fields)) {
      spelling.read(blank, in);
    } else if (in.readBit()) {
      Entry entry = entries()[(int) in.read(PLACE_BITS)];
      in.require(entry != null && entry.fields.equals(fields));
      for (int i = 0; entry != null && i < fields.size(); i++) {
        entry.values.get(i).putIn(blank, fields.get(i));
      }
    } else {
      spelling.read(blank, in);
      learn(placeOf(blank, fields), entryOf(blank, fields));
    }
  }

  private void learn(int place, Entry entry) {
    if (entry.values.stream()
        .noneMatch(
            value -> value instanceof Literal.Text(var text) && text.length() > LONGEST_TEXT)) {
      entries()[place] = entry;
    }
  }

  /** Most streams never need them. */
  private @Nullable Entry[] entries() {
    if (entries == null) {
      entries = new Entry[1 << PLACE_BITS];
    }
    return entries;
  }

  private static Entry entryOf(Event event, List<Field> fields) {
    return new Entry(fields, fields.stream().map(field -> Keys.valueOf(event, field)).toList());
  }

  private static int placeOf(Event event, List<Field> fields) {
    return (int) (Keys.hash(event, fields) >>> (Long.SIZE - PLACE_BITS));
  }

  private static boolean areBulky(List<Field> fields) {
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).type() == FieldType.TEXT || fields.get(i).type() == FieldType.UUID) {
        return true;
      }
    }
    return false;
  }
}
