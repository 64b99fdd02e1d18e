package obligo.sources.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.math.BigDecimal;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.regex.Pattern;
import obligo.formats.BatchLimits;
import obligo.formats.ByteOrderMark;
import obligo.model.EventType;
import obligo.sources.records.MemberDigests.Added;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Makes the {@link MemberDigests} of the records in one JSON text, one record after another. */
public final class MemberDigester {
  /** The path of the object that holds the fields. */
  public static final int ROOT = 0;

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  /** No field holds a number with a longer exponent, whose digits could fill the heap. */
  private static final Pattern HUGE_EXPONENT = Pattern.compile("[eE][+-]?0*[1-9][0-9]{2}");

  private static final int INTS_OF_A_MEMBER = 3;

  /**
   * The paths of a type's fields.
   *
   * @param placeAmongAdded negative for a field that the type began with
   */
  record Fields(Map<Integer, Integer> placeAmongAdded, List<Added> allAbsent) {
    static Fields of(EventType type) {
      Map<Integer, Integer> places = new HashMap<>();
      List<Added> absent = new ArrayList<>();
      for (int field = 0; field < type.fields().size(); field++) {
        int path = ROOT;
        for (String name : type.fields().get(field).name().split("\\.", -1)) {
          path = path(path, name);
        }
        places.put(path, field - type.firstFields());
        if (field >= type.firstFields()) {
          absent.add(new Added(path, MemberDigests.ABSENT, MemberDigests.ABSENT));
        }
      }
      return new Fields(places, absent);
    }
  }

  /**
   * The paths of a record's members, which the next of its type mostly has too.
   *
   * @param places for each, its place among the added fields, as {@link Fields} gives it
   * @param undeclared the paths of those that are no fields
   */
  private record Form(int[] paths, int[] places, IntBuffer undeclared) {
    static final int NO_FIELD = Integer.MIN_VALUE;

    boolean isThatOf(int[] members, int used) {
      boolean isAlike = used == paths.length * INTS_OF_A_MEMBER;
      for (int member = 0; isAlike && member < paths.length; member++) {
        isAlike = paths[member] == members[member * INTS_OF_A_MEMBER];
      }
      return isAlike;
    }
  }

  private final byte[] text;
  private final int textFrom;
  private final IdentityHashMap<Fields, Form> forms = new IdentityHashMap<>(2);
  private final LongConsumer memory;
  private final Map<IntBuffer, IntBuffer> sharedPaths = new HashMap<>();

  /** The path, value and spelling of each member of the present record. */
  private int[] members = new int[16 * INTS_OF_A_MEMBER];

  private int used;

  /** {@code memory} is told of the heap that it takes, and may throw. */
  MemberDigester(byte[] text, LongConsumer memory) {
    this.text = text;
    textFrom = ByteOrderMark.lengthIn(text);
    this.memory = memory;
  }

  public static int path(int outer, String name) {
    return (int) HASHER.hashLongLongToLong(outer, HASHER.hashCharsToLong(name));
  }

  void beginRecord() {
    used = 0;
  }

  /** Adds the string, number or boolean that a parser of the text has just begun. */
  void add(int path, JsonParser in) {
    int from = textFrom + (int) in.currentTokenLocation().getByteOffset();
    if (in.currentToken() == JsonToken.VALUE_STRING) {
      addString(path, from + 1, in);
      return;
    }
    int spelling = digest(path, text, from, from + in.getStringLength());
    boolean mayBeRespelled =
        in.currentToken() == JsonToken.VALUE_NUMBER_FLOAT
            && !HUGE_EXPONENT.matcher(in.getString()).find();
    add(
        path,
        mayBeRespelled
            ? digest(path, new BigDecimal(in.getString()).stripTrailingZeros().toPlainString())
            : spelling,
        spelling);
  }

  /** It is decoded only if a field could hold it, since payload may be too long for the parser. */
  private void addString(int path, int from, JsonParser in) {
    int end = from;
    while (end < text.length && text[end] != '"' && text[end] != '\\') {
      end++;
    }
    if (end == text.length || text[end] == '"') {
      int spelling = digest(path, text, from, end);
      add(path, spelling, spelling);
    } else {
      addEscapedString(path, from, in);
    }
  }

  private void addEscapedString(int path, int from, JsonParser in) {
    boolean hasEscapes = false;
    int characters = 0;
    int end = from;
    while (end < text.length && text[end] != '"') {
      boolean isEscape = text[end] == '\\' && end + 1 < text.length;
      hasEscapes |= isEscape;
      characters += (text[end] & 0xc0) == 0x80 ? 0 : 1;
      end += !isEscape ? 1 : text[end + 1] == 'u' ? 6 : 2;
    }
    int spelling = digest(path, text, from, Math.min(end, text.length));
    boolean mayBeRespelled = hasEscapes && characters <= BatchLimits.MAX_TEXT_CHARS;
    add(path, mayBeRespelled ? digest(path, in.getString()) : spelling, spelling);
  }

  private void add(int path, int value, int spelling) {
    if (used == members.length) {
      memory.accept(2L * Integer.BYTES * used);
      members = Arrays.copyOf(members, 2 * used);
    }
    members[used++] = path;
    members[used++] = value;
    members[used++] = spelling;
  }

  private static int digest(int path, String value) {
    byte[] bytes = value.getBytes(UTF_8);
    return digest(path, bytes, 0, bytes.length);
  }

  private static int digest(int path, byte[] bytes, int from, int end) {
    return (int) HASHER.hashLongLongToLong(path, HASHER.hashBytesToLong(bytes, from, end - from));
  }

  /** Those of the present record, whose type has these fields. */
  MemberDigests digests(Fields fields) {
    Form form = forms.get(fields);
    if (form == null || !form.isThatOf(members, used)) {
      form = formOf(fields);
      forms.put(fields, form);
    }
    int[] values = new int[form.undeclared.limit()];
    List<Added> added = fields.allAbsent.isEmpty() ? List.of() : new ArrayList<>(fields.allAbsent);
    int count = 0;
    for (int member = 0; member < form.places.length; member++) {
      int at = member * INTS_OF_A_MEMBER;
      if (form.places[member] == Form.NO_FIELD) {
        values[count++] = members[at + 1];
      } else if (form.places[member] >= 0) {
        added.set(form.places[member], new Added(members[at], members[at + 1], members[at + 2]));
      }
    }
    return new MemberDigests(
        new MemberDigests.Undeclared(form.undeclared, values), List.copyOf(added));
  }

  private Form formOf(Fields fields) {
    int[] paths = new int[used / INTS_OF_A_MEMBER];
    int[] places = new int[paths.length];
    int[] undeclared = new int[paths.length];
    int count = 0;
    for (int member = 0; member < paths.length; member++) {
      paths[member] = members[member * INTS_OF_A_MEMBER];
      places[member] = fields.placeAmongAdded.getOrDefault(paths[member], Form.NO_FIELD);
      if (places[member] == Form.NO_FIELD) {
        undeclared[count++] = paths[member];
      }
    }
    return new Form(paths, places, shared(IntBuffer.wrap(undeclared, 0, count)));
  }

  private IntBuffer shared(IntBuffer paths) {
    return sharedPaths.computeIfAbsent(
        paths,
        _ -> {
          memory.accept(128 + 3L * Integer.BYTES * paths.capacity());
          return paths;
        });
  }
}
