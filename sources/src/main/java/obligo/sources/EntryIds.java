package obligo.sources;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * The ids that an entry saves, each with the {@linkplain MemberDigests#undeclared undeclared
 * members} of its record.
 *
 * <pre>
 * ids = (2^63-1 length (length members)*)? stamp count id*     no members before version 8
 * </pre>
 */
@SuppressWarnings("ArrayRecordComponent") // These are never compared.
record EntryIds(byte[] members, long stampMs, List<SourceRecord.Id> ids) {
  /** No stamp is so great. */
  private static final long HAS_MEMBERS = Long.MAX_VALUE;

  static EntryIds of(long stampMs, Map<SourceRecord.Id, MemberDigests> fresh) {
    var members = new ByteWriter();
    fresh.values().forEach(each -> members.writeBytes(each.undeclared()));
    return new EntryIds(members.toByteArray(), stampMs, List.copyOf(fresh.keySet()));
  }

  static EntryIds read(ByteReader in) {
    long first = in.readVarint();
    return first == HAS_MEMBERS
        ? new EntryIds(in.readBytes(), in.readVarint(), RecentIds.read(in))
        : new EntryIds(new byte[0], first, RecentIds.read(in));
  }

  void write(ByteWriter out) {
    if (members.length > 0) {
      out.writeVarint(HAS_MEMBERS);
      out.writeBytes(members);
    }
    out.writeVarint(stampMs);
    RecentIds.write(ids, out);
  }

  void forEachWithMembers(BiConsumer<SourceRecord.Id, byte[]> action) {
    var in = new ByteReader(members);
    for (int at = 0; in.hasMore(); at++) {
      action.accept(ids.get(at), in.readBytes());
    }
  }
}
