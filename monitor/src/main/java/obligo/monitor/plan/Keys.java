package obligo.monitor.plan;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.model.Event;
import obligo.model.Field;

/**
 * Hashes and compares the values of fields. A hash only finds candidates; it never proves a match.
 */
public final class Keys {
  private static final Hasher64 TEXTS = Hashing.komihash5_0();
  private static final long EMPTY = 0x9e3779b97f4a7c15L;

  private Keys() {}

  public static long hash(Event event, List<Field> fields) {
    long hash = EMPTY;
    for (int i = 0; i < fields.size(); i++) {
      int slot = fields.get(i).slot();
      hash =
          switch (fields.get(i).type()) {
            case INT, BOOL, NODE -> mix(hash, event.words()[slot]);
            case UUID -> mix(mix(hash, event.words()[slot]), event.words()[slot + 1]);
            case TEXT -> mix(hash, TEXTS.hashCharsToLong(event.texts()[slot]));
          };
    }
    return hash;
  }

  /** The hash of any event that passes these tests of equality, by their fields. */
  static long hash(List<FieldTest.Constant> tests) {
    long hash = EMPTY;
    for (FieldTest.Constant test : tests) {
      hash =
          switch (test.value()) {
            case Literal.Word(long word) -> mix(hash, word);
            case Literal.Uuid(long high, long low) -> mix(mix(hash, high), low);
            case Literal.Text(String text) -> mix(hash, TEXTS.hashCharsToLong(text));
          };
    }
    return hash;
  }

  public static Literal valueOf(Event event, Field field) {
    int slot = field.slot();
    return switch (field.type()) {
      case INT, BOOL, NODE -> new Literal.Word(event.words()[slot]);
      case UUID -> new Literal.Uuid(event.words()[slot], event.words()[slot + 1]);
      case TEXT -> new Literal.Text(event.texts()[slot]);
    };
  }

  /** Whether two fields of the same type hold the same value. */
  public static boolean equal(Event event, Field field, Event other, Field otherField) {
    int slot = field.slot();
    int otherSlot = otherField.slot();
    return switch (field.type()) {
      case INT, BOOL, NODE -> event.words()[slot] == other.words()[otherSlot];
      case UUID ->
          event.words()[slot] == other.words()[otherSlot]
              && event.words()[slot + 1] == other.words()[otherSlot + 1];
      case TEXT -> event.texts()[slot].equals(other.texts()[otherSlot]);
    };
  }

  private static long mix(long hash, long word) {
    return HashCommon.murmurHash3(hash + word) + EMPTY;
  }
}
