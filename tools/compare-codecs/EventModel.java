package obligo.storage.trial;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.model.Schema;

/**
 * One end of a stream of one node's events. An event may name a parent, which is a recent event
 * that shares its first fields, and then gives only the fields that differ. It knows no workload.
 */
final class EventModel {
  private static final int WORDS_BITS = 11;
  private static final int SERIES_BITS = 10;
  private static final int MOST_RING = 1 << 17;
  private static final int BATCHES_IN_RING = 24;

  /** Odds of a number's length, and of so many bits below its highest. */
  private record Numbers(int learnt, short[] lengths, short[][] tops) {
    Numbers(int learnt) {
      this(learnt, new short[16 + 128], new short[65][]);
    }
  }

  /** What is known of all fields with one name and type. */
  private static final class Column {
    final Numbers values = new Numbers(8);
    final Numbers wide = new Numbers(2);
    final Numbers steps = new Numbers(2);
    final Numbers ranks = new Numbers(9);
    final Map<String, Integer> numbers = new HashMap<>();
    final List<String> words = new ArrayList<>();
    final short[] letters = new short[512];
    long[] lasts = new long[8];
    short[] seriesByHash;
    int series;
  }

  private final EventType[] types;
  private final Field[][] fields;
  private final Column[][] columns;
  private final int[][] columnNumbers;

  /** By type and column. */
  private final Field[][] twins;

  private final short[][] flags;
  private final Numbers[] distances;
  private final int typeBits;
  private final short[] typeOdds;
  private Event[] ring = new Event[256];
  private int[] byHash;
  private int count;
  private int lastType;
  private Bits bits;
  private ByteWriter rawOut;
  private ByteReader rawIn;
  private long held;
  private int heldBits;

  EventModel(Schema schema) {
    types = schema.types().toArray(EventType[]::new);
    int n = types.length;
    fields = new Field[n][];
    columns = new Column[n][];
    columnNumbers = new int[n][];
    flags = new short[n][];
    distances = new Numbers[2 * n];
    Arrays.setAll(distances, _ -> new Numbers(2));
    Map<String, Integer> numbers = new HashMap<>();
    Map<Integer, Column> all = new HashMap<>();
    for (int t = 0; t < n; t++) {
      fields[t] = types[t].fields().toArray(Field[]::new);
      columnNumbers[t] =
          Arrays.stream(fields[t])
              .mapToInt(f -> numbers.computeIfAbsent(f.name() + f.type(), _ -> numbers.size()))
              .toArray();
      columns[t] =
          Arrays.stream(columnNumbers[t])
              .mapToObj(c -> all.computeIfAbsent(c, _ -> new Column()))
              .toArray(Column[]::new);
      flags[t] = new short[1 + (n + 4) * fields[t].length];
    }
    twins = new Field[n][numbers.size()];
    for (int t = 0; t < n; t++) {
      for (int f = 0; f < fields[t].length; f++) {
        twins[t][columnNumbers[t][f]] = fields[t][f];
      }
    }
    typeBits = 32 - Integer.numberOfLeadingZeros(Math.max(1, n - 1));
    typeOdds = new short[Math.max(1, n) << typeBits];
  }

  /** The trial leaves out undeclared types, and optional and added fields. */
  boolean takes(Event event) {
    if (event.type() < 0 || event.type() >= types.length) {
      return false;
    }
    for (Field field : fields[event.type()]) {
      if (field.isOptional()) {
        return false;
      }
    }
    return true;
  }

  void write(List<Event> events, ByteWriter out) {
    bits = new Bits();
    rawOut = new ByteWriter(16 * events.size() + 8);
    begin(events.size());
    events.forEach(this::code);
    if (heldBits > 0) {
      rawOut.writeByte((int) held);
    }
    out.writeVarint(events.size());
    out.writeBytes(bits.finish());
    out.writeRaw(rawOut);
    rawOut = null;
  }

  List<Event> read(ByteReader in) {
    int size = in.readInt();
    bits = new Bits(in.readBytes());
    rawIn = in;
    begin(size);
    List<Event> events = new ArrayList<>();
    while (events.size() < size) {
      events.add(code(null));
    }
    rawIn = null;
    return events;
  }

  private void begin(int events) {
    held = 0;
    heldBits = 0;
    while (ring.length < Math.min(MOST_RING, (long) BATCHES_IN_RING * events)) {
      Event[] old = ring;
      ring = Arrays.copyOf(old, 2 * old.length);
      System.arraycopy(old, 0, ring, old.length, old.length);
    }
    if (!bits.reads && (byHash == null || byHash.length < 8 * ring.length)) {
      int[] old = byHash == null ? new int[1] : byHash;
      byHash = new int[8 * ring.length];
      Arrays.setAll(byHash, i -> old[i & (old.length - 1)]);
    }
  }

  private Event ago(int distance) {
    return ring[(count - distance) & (ring.length - 1)];
  }

  private Event code(Event given) {
    int t = bits.tree(typeOdds, lastType << typeBits, typeBits, bits.reads ? 0 : given.type());
    lastType = t;
    Event event = bits.reads ? types[t].blank() : given;
    int distance = bits.reads ? 0 : findParent(event);
    Event parent =
        bits.flag(flags[t], 0, distance > 0) ? ago((int) number(distances[2 * t], distance)) : null;
    for (int f = 0; f < fields[t].length; f++) {
      Field field = fields[t][f];
      int place = 1 + (types.length + 4) * f;
      int column = columnNumbers[t][f];
      Field twin = parent == null ? null : twins[parent.type()][column];
      if (twin != null
          && bits.flag(
              flags[t], place + 4 + parent.type(), !bits.reads && same(event, field, parent, twin))) {
        copy(parent, twin, event, field);
        continue;
      }
      if (f > 0 && (field.type() == FieldType.UUID || field.type() == FieldType.TEXT)) {
        int other = bits.reads ? 0 : findValue(event, field, column, columns[t][f]);
        if (bits.flag(flags[t], place, other > 0)) {
          Event source = ago((int) number(distances[2 * t + 1], other));
          copy(source, twins[source.type()][column], event, field);
          continue;
        }
      }
      value(event, field, columns[t][f], flags[t], place + 1);
    }
    ring[count++ & (ring.length - 1)] = event;
    return event;
  }

  private int findParent(Event event) {
    int t = event.type();
    long hash = 0;
    int weight = 0;
    int best = 0;
    int bestGain = 0;
    for (int f = 0; f < Math.min(3, fields[t].length) && weight < 40; f++) {
      hash = mix(hash + hashOf(event, fields[t][f]) + columnNumbers[t][f]);
      weight += weightOf(event, fields[t][f]);
      int distance = swap(hash);
      if (distance > 0) {
        Event other = ago(distance);
        int gain = Integer.numberOfLeadingZeros(distance) - 36;
        for (int g = 0; g < fields[t].length; g++) {
          Field twin = twins[other.type()][columnNumbers[t][g]];
          if (twin != null && same(event, fields[t][g], other, twin)) {
            gain += weightOf(event, fields[t][g]);
          } else if (twin != null || g <= f) {
            break;
          }
        }
        if (gain > bestGain) {
          bestGain = gain;
          best = distance;
        }
      }
    }
    return best;
  }

  private int findValue(Event event, Field field, int number, Column column) {
    if (field.type() == FieldType.TEXT) {
      String text = event.texts()[field.slot()];
      if (text.length() < 12 || column.numbers.containsKey(text)) {
        return 0;
      }
    }
    int distance = swap(mix(hashOf(event, field) + number));
    Field twin = distance == 0 ? null : twins[ago(distance).type()][number];
    return twin != null && same(event, field, ago(distance), twin) ? distance : 0;
  }

  /** Files the present event under a hash, and says how long ago the last one there came. */
  private int swap(long hash) {
    int place = (int) hash & (byHash.length - 1);
    int distance = count + 1 - byHash[place];
    byHash[place] = count + 1;
    return distance > 0 && distance <= ring.length && ago(distance) != null ? distance : 0;
  }

  private static long mix(long value) {
    value = (value ^ value >>> 32) * 0x9E3779B97F4A7C15L;
    return value ^ value >>> 29;
  }

  private static long hashOf(Event event, Field field) {
    return switch (field.type()) {
      case TEXT -> mix(event.texts()[field.slot()].hashCode());
      case UUID -> event.words()[field.slot()] + 31 * event.words()[field.slot() + 1];
      default -> mix(event.words()[field.slot()]);
    };
  }

  private static int weightOf(Event event, Field field) {
    return switch (field.type()) {
      case TEXT -> event.texts()[field.slot()].length() < 12 ? 6 : 64;
      case UUID -> 128;
      case INT -> 64 - Long.numberOfLeadingZeros(event.words()[field.slot()]);
      default -> 4;
    };
  }

  private static boolean same(Event a, Field f, Event b, Field g) {
    return f.type() == FieldType.TEXT
        ? a.texts()[f.slot()].equals(b.texts()[g.slot()])
        : a.words()[f.slot()] == b.words()[g.slot()]
            && (f.type() != FieldType.UUID || a.words()[f.slot() + 1] == b.words()[g.slot() + 1]);
  }

  private void copy(Event from, Field f, Event to, Field g) {
    if (!bits.reads) {
      return;
    } else if (f.type() == FieldType.TEXT) {
      to.texts()[g.slot()] = from.texts()[f.slot()];
    } else {
      System.arraycopy(
          from.words(), f.slot(), to.words(), g.slot(), f.type() == FieldType.UUID ? 2 : 1);
    }
  }

  private void value(Event event, Field field, Column column, short[] odds, int place) {
    long[] words = event.words();
    int slot = field.slot();
    switch (field.type()) {
      case BOOL, NODE -> words[slot] = number(column.values, words[slot]);
      case INT -> words[slot] = integer(column, odds, place, words[slot]);
      case TEXT -> event.texts()[slot] = text(column, odds, place, event.texts()[slot]);
      case UUID -> {
        // The version and the variant are learnt.
        long high = words[slot];
        long low = words[slot + 1];
        words[slot] =
            raw(high >>> 16, 48) << 16
                | (long) bits.tree(column.letters, 0, 4, (int) (high >>> 12) & 15) << 12
                | raw(high, 12);
        words[slot + 1] =
            (long) bits.tree(column.letters, 16, 2, (int) (low >>> 62)) << 62 | raw(low, 62);
      }
    }
  }

  /** A large number may be a short step from the last of its series. */
  private long integer(Column column, short[] odds, int place, long value) {
    if (!bits.flag(odds, place + 1, value >>> 9 != 0)) {
      return number(column.values, value);
    }
    if (column.seriesByHash == null) {
      column.seriesByHash = new short[4 << SERIES_BITS];
      column.lasts = new long[1 << SERIES_BITS];
    }
    int series = column.seriesByHash[(int) mix(value >> 16) & ((4 << SERIES_BITS) - 1)];
    long step = value - column.lasts[series];
    if (bits.flag(odds, place, value >>> 16 != 0 && step > -2048 && step < 2048)) {
      series = (int) number(column.ranks, series);
      value = column.lasts[series] + signed(column.steps, step);
    } else {
      value = number(column.wide, value);
      series = column.series++ & ((1 << SERIES_BITS) - 1);
    }
    column.seriesByHash[(int) mix(value >> 16) & ((4 << SERIES_BITS) - 1)] = (short) series;
    column.lasts[series] = value;
    return value;
  }

  /** A text is a stem, which may be known, and perhaps six digits that step from the stem's last. */
  private String text(Column column, short[] odds, int place, String text) {
    boolean hasTail = !bits.reads && text.length() >= 6;
    for (int i = 1; hasTail && i <= 6; i++) {
      char digit = text.charAt(text.length() - i);
      hasTail = digit >= '0' && digit <= '9';
    }
    hasTail = bits.flag(odds, place, hasTail);
    String stem = bits.reads ? "" : hasTail ? text.substring(0, text.length() - 6) : text;
    int number = bits.reads ? 0 : column.numbers.getOrDefault(stem, -1);
    if (bits.flag(odds, place + 1, number >= 0)) {
      number = (int) number(column.values, number);
      stem = column.words.get(number);
    } else {
      char[] letters = new char[(int) number(column.ranks, stem.length())];
      for (int i = 0; i < letters.length; i++) {
        char letter = bits.reads ? 0 : stem.charAt(i);
        int ascii = bits.tree(column.letters, 0, 7, Math.min(127, letter));
        letters[i] = (char) (ascii == 127 ? raw(letter, 16) : ascii);
      }
      stem = new String(letters);
      if (column.words.size() == 1 << WORDS_BITS) {
        column.words.clear();
        column.numbers.clear();
      }
      number = column.words.size();
      column.words.add(stem);
      if (!bits.reads) {
        column.numbers.put(stem, number);
      }
      if (number == column.lasts.length) {
        column.lasts = Arrays.copyOf(column.lasts, 2 * number);
      }
    }
    if (!hasTail) {
      return stem;
    }
    long tail = bits.reads ? 0 : Long.parseLong(text, text.length() - 6, text.length(), 10);
    column.lasts[number] += signed(column.steps, tail - column.lasts[number]);
    return bits.reads ? stem + Long.toString(1_000_000 + column.lasts[number]).substring(1) : text;
  }

  private long signed(Numbers odds, long value) {
    long code = number(odds, value << 1 ^ value >> 63);
    return code >>> 1 ^ -(code & 1);
  }

  private long number(Numbers odds, long value) {
    int length = 64 - Long.numberOfLeadingZeros(value);
    int first = bits.tree(odds.lengths, 0, 4, Math.min(15, length));
    length = first < 15 ? first : 15 + bits.tree(odds.lengths, 16, 6, length - 15);
    if (length <= 1) {
      return length;
    }
    int learnt = Math.min(odds.learnt, length - 1);
    int rest = length - 1 - learnt;
    if (odds.tops[length] == null) {
      odds.tops[length] = new short[1 << learnt];
    }
    long top = bits.tree(odds.tops[length], 0, learnt, (int) (value >>> rest));
    return (1L << learnt | top) << rest | raw(value, rest);
  }

  private long raw(long value, int width) {
    if (width > 48) {
      return raw(value, 32) | raw(value >>> 32, width - 32) << 32;
    }
    long mask = (1L << width) - 1;
    if (bits.reads) {
      for (; heldBits < width; heldBits += 8) {
        held |= (long) (rawIn.readByte() & 255) << heldBits;
      }
      value = held;
      held >>>= width;
      heldBits -= width;
    } else {
      held |= (value & mask) << heldBits;
      for (heldBits += width; heldBits >= 8; heldBits -= 8, held >>>= 8) {
        rawOut.writeByte((int) held);
      }
    }
    return value & mask;
  }
}
