package obligo.sources;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import obligo.model.EventType;

/**
 * Digests of a record's members, as they were written. Any member may be declared as a field later,
 * and only these then tell a record that differs in it from one that is sent again. A digest of the
 * whole record would not do, since a shipper may change a member of its own.
 *
 * <p>While a record is read, a <b>member</b> is a word with its path's digest in the upper half,
 * and that of its path and value in the lower.
 *
 * @param undeclared four bytes for each member that is no field
 * @param added for each added field in turn, or {@link #ABSENT}
 */
@SuppressWarnings("ArrayRecordComponent") // These are never compared.
public record MemberDigests(byte[] undeclared, int[] added) {
  static final MemberDigests NONE = new MemberDigests(new byte[0], new int[0]);

  /** The path of the object that holds the fields. */
  static final int ROOT = 0;

  private static final int ABSENT = 0;
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  static int path(int outer, String name) {
    return (int) HASHER.hashLongLongToLong(outer, HASHER.hashCharsToLong(name));
  }

  static long member(int path, byte[] text, int from, int end) {
    int digest =
        (int) HASHER.hashLongLongToLong(path, HASHER.hashBytesToLong(text, from, end - from));
    return (long) path << Integer.SIZE | Integer.toUnsignedLong(digest);
  }

  /** Sorts the members of a type's records by its fields. */
  static Function<long[], MemberDigests> sorterFor(EventType type) {
    Map<Integer, Integer> placeAmongAdded = new HashMap<>();
    for (int field = 0; field < type.fields().size(); field++) {
      int path = ROOT;
      for (String name : type.fields().get(field).name().split("\\.", -1)) {
        path = path(path, name);
      }
      placeAmongAdded.put(path, field - type.firstFields());
    }
    int addedFields = type.added().size();
    return members -> {
      var undeclared = ByteBuffer.allocate(Integer.BYTES * members.length);
      int[] added = new int[addedFields];
      for (long member : members) {
        Integer place = placeAmongAdded.get((int) (member >> Integer.SIZE));
        if (place == null) {
          undeclared.putInt((int) member);
        } else if (place >= 0) {
          added[place] = (int) member;
        }
      }
      return new MemberDigests(Arrays.copyOf(undeclared.array(), undeclared.position()), added);
    };
  }

  /** With the copies that are made on the way into an entry. */
  long heapBytes() {
    return 96 + 4L * (undeclared.length + added.length);
  }

  /**
   * Whether it has a value that a record lacked which was saved with so many added fields, and
   * those undeclared members.
   */
  boolean hasMoreThan(int savedFields, byte[] savedMembers) {
    var saved = ByteBuffer.wrap(savedMembers).asIntBuffer();
    return Arrays.stream(added)
        .skip(savedFields)
        .filter(value -> value != ABSENT)
        .anyMatch(
            value -> IntStream.range(0, saved.limit()).allMatch(at -> saved.get(at) != value));
  }
}
