package obligo.storage.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.copies.EventLayout;
import obligo.storage.copies.Packer;
import obligo.storage.copies.SharedPacker;
import obligo.storage.copies.Unpacker;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * One seat's ends of the streams in which entries travel. A follower that cannot unpack an entry
 * fails the call, and after any failure or refusal the leader begins that follower's stream afresh.
 *
 * <pre>
 * entry = length packed length leader's-id      no id: the same as before in this stream
 * </pre>
 */
final class PackedEntries {
  /** What a leader sends one follower. */
  static final class Writer {
    private final SharedPacker.Feed feed;
    private ByteString lastLeader = ByteString.EMPTY;

    private Writer(SharedPacker.Feed feed) {
      this.feed = feed;
    }

    void beginAfresh() {
      feed.beginAfresh();
    }

    void write(long index, StateMachineLogEntryProto entry, ByteWriter out) {
      byte[] packed = feed.pack(index, entry.getLogData()::toByteArray);
      out.writeBytes(packed);
      boolean isKnown = !Packer.standsAlone(packed) && entry.getClientId().equals(lastLeader);
      lastLeader = entry.getClientId();
      out.writeBytes((isKnown ? ByteString.EMPTY : lastLeader).toByteArray());
    }
  }

  /** What a follower gets from one leader. */
  static final class Reader {
    private final Unpacker unpacker = new Unpacker();
    private ByteString lastLeader = ByteString.EMPTY;

    StateMachineLogEntryProto read(long index, ByteReader in) {
      byte[] packed = in.readBytes();
      byte[] leader = in.readBytes();
      byte[] data = unpacker.unpack(index, packed);
      if (leader.length > 0 || Packer.standsAlone(packed)) {
        lastLeader = ByteString.copyFrom(leader);
      }
      return StateMachineLogEntryProto.newBuilder()
          .setLogData(UnsafeByteOperations.unsafeWrap(data))
          .setClientId(lastLeader)
          .setCallId(index)
          .build();
    }
  }

  private record Leading(Object leadership, SharedPacker packer) {}

  private final Map<Integer, Reader> readers = new HashMap<>();
  private @Nullable EventLayout layout;
  private @Nullable Leading leading;

  synchronized void findEventsBy(EventLayout events) {
    layout = events;
  }

  /** Writers share their work if they are given the same leadership. */
  synchronized Writer newWriter(Object leadership, IntSupplier followersSlowdown) {
    readers.clear();
    if (leading == null || !leading.leadership.equals(leadership)) {
      leading = new Leading(leadership, new SharedPacker(layout, System::nanoTime));
    }
    return new Writer(leading.packer.newFeed(followersSlowdown));
  }

  synchronized Reader readerFrom(int seat) {
    return readers.computeIfAbsent(seat, _ -> new Reader());
  }

  /** Frees what only other leaders' streams needed. */
  synchronized void noteFollowing(int seat) {
    readers.keySet().removeIf(other -> other != seat);
    leading = null;
  }
}
