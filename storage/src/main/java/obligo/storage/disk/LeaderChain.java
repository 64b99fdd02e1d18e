package obligo.storage.disk;

import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;

/**
 * Ties the entries of a log to one history. Terms and indexes cannot, since they come again once a
 * copy is put back. Ratis stores a client's id with each entry, so each leader makes its own of a
 * random number and that of the leader before it.
 *
 * <pre>
 * id = predecessor leader       8 bytes each. In an earlier release's entry the leader is at most 1
 * </pre>
 */
public final class LeaderChain {
  private static final long UNKNOWN = 0;

  private volatile long lastLeader = UNKNOWN;
  private long nextIndex;

  /** Takes an entry, and returns false if it was written after another than the one before it. */
  public boolean add(LogEntryProto entry) {
    if (entry.getIndex() != nextIndex) {
      lastLeader = UNKNOWN;
    }
    nextIndex = entry.getIndex() + 1;
    var id = entry.getStateMachineLogEntry().getClientId().asReadOnlyByteBuffer();
    if (!id.hasRemaining()) {
      return true; // Ratis begins each term with an entry of its own.
    }
    long predecessor = id.getLong();
    long before = lastLeader;
    long leader = id.getLong();
    lastLeader = leader > 1 ? leader : UNKNOWN;
    boolean canTell = lastLeader != UNKNOWN && before != UNKNOWN && predecessor != UNKNOWN;
    return !canTell || before == lastLeader || before == predecessor;
  }

  /** For a new leader, which has added all the entries since its snapshot. */
  public ClientId nextId() {
    return ClientId.valueOf(
        new UUID(lastLeader, UUID.randomUUID().getLeastSignificantBits() & Long.MAX_VALUE));
  }
}
