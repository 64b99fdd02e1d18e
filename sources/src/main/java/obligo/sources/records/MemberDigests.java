package obligo.sources.records;

import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Digests of a record's members, for a source whose records are also told apart by their declared
 * fields. Any member may be declared later, and only these then tell a record that differs in it
 * from one that is sent again. A digest of the whole record would not do, since a shipper may
 * change a member of its own.
 *
 * @param added for each added field in turn
 */
public record MemberDigests(Undeclared undeclared, List<Added> added) {
  public static final MemberDigests NONE =
      new MemberDigests(new Undeclared(IntBuffer.allocate(0), new int[0]), List.of());

  /** The digest of a member that is missing or null. */
  static final int ABSENT = 0;

  /**
   * The members that are no fields.
   *
   * @param paths one for each value. Null in journals of version 8, which digested each value as it
   *     was spelled
   */
  @SuppressWarnings("ArrayRecordComponent") // These are never compared.
  public record Undeclared(@Nullable IntBuffer paths, int[] values) {
    private boolean differsIn(Added field) {
      if (paths == null) {
        return field.spelling != ABSENT
            && Arrays.stream(values).noneMatch(value -> value == field.spelling);
      }
      for (int at = 0; at < values.length; at++) {
        if (paths.get(at) == field.path) {
          return values[at] != field.value;
        }
      }
      return field.value != ABSENT;
    }
  }

  /** The digests of an added field's path, of its value, and of that as it was spelled. */
  public record Added(int path, int value, int spelling) {}

  /** With the copies that are made on the way into an entry. Records share their paths. */
  long heapBytes() {
    return 80 + 3L * Integer.BYTES * undeclared.values.length + 32L * added.size();
  }

  /** Whether a record that was saved with so many added fields had other values in the rest. */
  boolean differsFrom(int savedFields, Undeclared saved) {
    return added.stream().skip(savedFields).anyMatch(saved::differsIn);
  }
}
