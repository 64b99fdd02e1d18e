package obligo.monitor.letters;

import java.util.Arrays;
import java.util.List;
import obligo.formats.Sha256;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import org.jspecify.annotations.Nullable;

/** The values of an event's fields, in full. */
public final class Values {
  static final int DIGEST_BYTES = 16;
  private static final int ASCII_BITS = 7;

  private Values() {}

  public static void write(Event event, List<Field> fields, BitWriter out) {
    for (int i = 0; i < fields.size(); i++) {
      int slot = fields.get(i).slot();
      switch (fields.get(i).type()) {
        case INT, NODE -> out.writeLong(event.words()[slot]);
        case BOOL -> out.write(event.words()[slot], 1);
        case UUID -> {
          out.write(event.words()[slot], Long.SIZE);
          out.write(event.words()[slot + 1], Long.SIZE);
        }
        case TEXT -> {
          write(event.texts()[slot], out);
        }
      }
    }
  }

  public static Event blank(@Nullable EventType type) {
    return type == null ? Event.UNDECLARED : type.blank();
  }

  /** Fills in these fields of a blank event. */
  public static void read(Event blank, List<Field> fields, BitReader in) {
    for (int i = 0; i < fields.size(); i++) {
      int slot = fields.get(i).slot();
      switch (fields.get(i).type()) {
        case INT, NODE -> blank.words()[slot] = in.readLong();
        case BOOL -> blank.words()[slot] = in.read(1);
        case UUID -> {
          blank.words()[slot] = in.read(Long.SIZE);
          blank.words()[slot + 1] = in.read(Long.SIZE);
        }
        case TEXT -> blank.texts()[slot] = readText(in);
      }
    }
  }

  /** By UTF-16 units, as UTF-8 would make all lone surrogates equal. ASCII takes a byte each. */
  static void write(String text, BitWriter out) {
    out.writeSmall(text.length());
    for (int i = 0; i < text.length(); i++) {
      out.writeNear(text.charAt(i), ASCII_BITS);
    }
  }

  static String readText(BitReader in) {
    StringBuilder text = new StringBuilder();
    for (int left = in.readCount(); left > 0; left--) {
      text.append((char) in.readNear(ASCII_BITS));
    }
    return text.toString();
  }

  /** An order in which neighbours are alike. Uuids count by their first half. */
  static int compare(Event left, Event right, List<Field> fields) {
    int order = 0;
    for (int i = 0; i < fields.size() && order == 0; i++) {
      int slot = fields.get(i).slot();
      order =
          switch (fields.get(i).type()) {
            case INT, NODE, BOOL, UUID -> Long.compare(left.words()[slot], right.words()[slot]);
            case TEXT -> left.texts()[slot].compareTo(right.texts()[slot]);
          };
    }
    return order;
  }

  /** How many characters all of an event's texts have. */
  static long textLength(Event event) {
    long length = 0;
    for (String text : event.texts()) {
      length += text.length();
    }
    return length;
  }

  /** 128 bits of SHA-256 over a run of keys. No key's code is a prefix of another's. */
  static byte[] digest(BitWriter keys) {
    return Arrays.copyOf(Sha256.begin().digest(keys.finish()), DIGEST_BYTES);
  }
}
