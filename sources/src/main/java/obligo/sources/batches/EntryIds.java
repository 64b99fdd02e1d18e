package obligo.sources.batches;

import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.sources.records.MemberDigests;
import obligo.sources.records.MemberDigests.Undeclared;
import obligo.sources.records.SourceRecord;

/**
 * The ids that an entry saves, each with the {@linkplain MemberDigests#undeclared undeclared
 * members} of its record. Lists of paths are numbered from 0, and each follows its number's first
 * use. A path and a value take four bytes each.
 *
 * <pre>
 * ids = (2^63-2 length (number (length path*)? value*)*)? stamp count id*
 *       (2^63-1 length (length value*)*)? stamp count id*      in version 8; no members before it
 * </pre>
 */
@SuppressWarnings("ArrayRecordComponent")
public // These are never compared.
record EntryIds(byte[] members, boolean hasPaths, long stampMs, List<SourceRecord.Id> ids) {
  /** No stamp is so great. */
  private static final long HAS_VALUES = Long.MAX_VALUE;

  private static final long HAS_PATHS_AND_VALUES = Long.MAX_VALUE - 1;

  @SuppressWarnings(
      "ReferenceEquality") // Records of one form share their paths, which spares a search.
  static EntryIds of(long stampMs, Map<SourceRecord.Id, MemberDigests> fresh) {
    var members = new ByteWriter();
    Map<IntBuffer, Integer> numbers = new HashMap<>();
    IntBuffer lastPaths = null;
    int number = 0;
    for (MemberDigests each : fresh.values()) {
      IntBuffer paths = Objects.requireNonNull(each.undeclared().paths());
      int known = numbers.size();
      if (paths != lastPaths) {
        number = numbers.computeIfAbsent(paths, _ -> known);
        lastPaths = paths;
      }
      members.writeVarint(number);
      if (numbers.size() > known) {
        members.writeBytes(bytesOf(paths));
      }
      for (int value : each.undeclared().values()) {
        members.writeInt(value);
      }
    }
    return new EntryIds(members.toByteArray(), true, stampMs, List.copyOf(fresh.keySet()));
  }

  public static EntryIds read(ByteReader in) {
    long first = in.readVarint();
    return first >= HAS_PATHS_AND_VALUES
        ? new EntryIds(in.readBytes(), first != HAS_VALUES, in.readVarint(), RecentIds.read(in))
        : new EntryIds(new byte[0], false, first, RecentIds.read(in));
  }

  public void write(ByteWriter out) {
    if (members.length > 0) {
      out.writeVarint(hasPaths ? HAS_PATHS_AND_VALUES : HAS_VALUES);
      out.writeBytes(members);
    }
    out.writeVarint(stampMs);
    RecentIds.write(ids, out);
  }

  void forEachWithMembers(BiConsumer<SourceRecord.Id, Undeclared> action) {
    var in = new ByteReader(members);
    List<IntBuffer> numbered = new ArrayList<>();
    for (int at = 0; in.hasMore(); at++) {
      action.accept(
          ids.get(at),
          hasPaths ? readMembers(in, numbered) : new Undeclared(null, intsOf(in.readBytes())));
    }
  }

  private static Undeclared readMembers(ByteReader in, List<IntBuffer> numbered) {
    int number = in.readInt();
    if (number == numbered.size()) {
      numbered.add(IntBuffer.wrap(intsOf(in.readBytes())));
    }
    IntBuffer paths = numbered.get(number);
    return new Undeclared(paths, intsOf(in.readRaw(Integer.BYTES * paths.limit())));
  }

  private static byte[] bytesOf(IntBuffer ints) {
    var bytes = ByteBuffer.allocate(Integer.BYTES * ints.limit());
    bytes.asIntBuffer().put(0, ints, 0, ints.limit());
    return bytes.array();
  }

  private static int[] intsOf(byte[] bytes) {
    int[] ints = new int[bytes.length / Integer.BYTES];
    ByteBuffer.wrap(bytes).asIntBuffer().get(ints);
    return ints;
  }
}
