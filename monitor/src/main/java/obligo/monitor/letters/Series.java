package obligo.monitor.letters;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.model.Event;
import obligo.model.Field;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.bits.Magnitudes;

/**
 * Codes some fields of one event after another, each by what sets it apart from the last. A serial
 * id then takes a few bits, be it a number, a text or a uuid, and a random one takes no more than a
 * few bits extra. The writer and the reader each use one.
 */
public final class Series {
  /** One end's series, by their fields. */
  static final class ByFields {
    private static final int MOST_SERIES = 64;

    private final Map<List<Field>, Series> all = new HashMap<>(2);

    Series of(List<Field> fields) {
      if (fields.isEmpty()) {
        return NO_FIELDS;
      }
      if (all.size() == MOST_SERIES && !all.containsKey(fields)) {
        all.clear();
      }
      return all.computeIfAbsent(fields, Series::new);
    }
  }

  private static final Series NO_FIELDS = new Series(List.of());
  private static final int USUAL_INT_BITS = 16;

  private sealed interface Column {
    void write(Event event, BitWriter out);

    void read(Event blank, BitReader in);
  }

  private final Column[] columns;

  public Series(List<Field> fields) {
    columns =
        fields.stream()
            .<Column>mapMulti(
                (field, add) -> {
                  switch (field.type()) {
                    case INT, NODE -> add.accept(new Word(field.slot(), USUAL_INT_BITS));
                    case BOOL -> add.accept(new Flag(field.slot()));
                    case TEXT -> add.accept(new Text(field.slot()));
                    case UUID -> {
                      add.accept(new Word(field.slot(), Long.SIZE));
                      add.accept(new Word(field.slot() + 1, Long.SIZE));
                    }
                  }
                })
            .toArray(Column[]::new);
  }

  public void write(Event event, BitWriter out) {
    for (Column column : columns) {
      column.write(event, out);
    }
  }

  /** Fills in its fields of a blank event. */
  public void read(Event blank, BitReader in) {
    for (Column column : columns) {
      column.read(blank, in);
    }
  }

  private record Flag(int slot) implements Column {
    @Override
    public void write(Event event, BitWriter out) {
      out.write(event.words()[slot], 1);
    }

    @Override
    public void read(Event blank, BitReader in) {
      blank.words()[slot] = in.read(1);
    }
  }

  private record Word(int slot, Magnitudes values) implements Column {
    Word(int slot, int expectedBits) {
      this(slot, new Magnitudes(expectedBits));
    }

    @Override
    public void write(Event event, BitWriter out) {
      values.write(event.words()[slot], out);
    }

    @Override
    public void read(Event blank, BitReader in) {
      blank.words()[slot] = values.read(in);
    }
  }

  /**
   * <pre>
   * text = only its final digits differ? [their number | length of the shared start, the rest]
   * </pre>
   */
  private static final class Text implements Column {
    private static final int MOST_DIGITS = 18;

    /** So that a short letter cannot stand for a great many long texts. */
    private static final int LONGEST_SHARED = 256;

    private final int slot;
    private final Magnitudes numbers = new Magnitudes(USUAL_INT_BITS);
    private String last = "";

    Text(int slot) {
      this.slot = slot;
    }

    @Override
    public void write(Event event, BitWriter out) {
      String text = event.texts()[slot];
      int shared = 0;
      int limit = Math.min(LONGEST_SHARED, Math.min(text.length(), last.length()));
      while (shared < limit && text.charAt(shared) == last.charAt(shared)) {
        shared++;
      }
      int stem = stemOf(last);
      boolean counts =
          text.length() == last.length()
              && stem < last.length()
              && shared >= stem
              && stemOf(text) == stem;
      out.write(counts);
      if (counts) {
        numbers.write(Long.parseLong(text, stem, text.length(), 10), out);
      } else {
        out.writeSmall(shared);
        Values.write(text.substring(shared), out);
      }
      last = text;
    }

    @Override
    public void read(Event blank, BitReader in) {
      if (in.readBit()) {
        int stem = stemOf(last);
        String digits = Long.toString(numbers.read(in));
        int zeros = last.length() - stem - digits.length();
        in.require(zeros >= 0 && stem <= LONGEST_SHARED);
        last = last.substring(0, stem) + "0".repeat(zeros) + digits;
      } else {
        int shared = in.readAtMost(Math.min(LONGEST_SHARED, last.length()));
        last = last.substring(0, shared) + Values.readText(in);
      }
      blank.texts()[slot] = last;
    }

    /** The length of what comes before its final digits. */
    private static int stemOf(String text) {
      int stem = text.length();
      while (stem > Math.max(0, text.length() - MOST_DIGITS)
          && text.charAt(stem - 1) >= '0'
          && text.charAt(stem - 1) <= '9') {
        stem--;
      }
      return stem;
    }
  }
}
