package obligo.storage.disk;

import java.nio.ByteBuffer;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;

/**
 * Ties the entries of a log to one history. Terms and indexes cannot, since they come again once a
 * copy is put back. Ratis stores a client's id with each entry, so each leader makes its own of a
 * random number and that of the leader before it. A snapshot names the leader of its last entry.
 *
 * <pre>
 * id = predecessor leader       8 bytes each. In an earlier release's entry the leader is at most 1
 * </pre>
 */
public final class LeaderChain {
  static final long UNKNOWN = 0;

  private final Snapshot snapshot;
  private volatile long lastLeader;
  private long nextIndex;

  /** Whether a term has begun since the last leader's entry. Only then can another follow. */
  private boolean isNewTerm;

  /** For the log that follows that snapshot. It may begin with entries that the snapshot has. */
  public LeaderChain(Snapshot snapshot) {
    this.snapshot = snapshot.withoutState();
    lastLeader = snapshot.leader();
  }

  /** Takes an entry, and throws if it was written after another than the one before it. */
  public void add(LogEntryProto entry) {
    if (entry.getIndex() == snapshot.last().getIndex() + 1 && snapshot.leader() != UNKNOWN) {
      lastLeader = snapshot.leader();
      isNewTerm = false;
    } else if (entry.getIndex() != nextIndex) {
      lastLeader = UNKNOWN;
    }
    nextIndex = entry.getIndex() + 1;
    ByteBuffer id = idOf(entry);
    if (!id.hasRemaining()) {
      isNewTerm = true; // Ratis begins each term with an entry of its own.
      return;
    }
    long predecessor = id.getLong();
    long before = lastLeader;
    long leader = leaderOf(entry);
    boolean follows =
        leader == UNKNOWN
            || before == UNKNOWN
            || before == leader
            || (isNewTerm && (predecessor == UNKNOWN || before == predecessor));
    if (!follows) {
      throw Salvage.mixed("entry " + entry.getIndex() + " of the log and what is before it");
    }
    lastLeader = leader;
    isNewTerm = false;
  }

  /** The same for the entries that Ratis applies, which leave out its own. */
  public void addApplied(LogEntryProto entry) {
    if (entry.getIndex() > Math.max(nextIndex, snapshot.last().getIndex() + 1)) {
      isNewTerm = true;
      nextIndex = entry.getIndex();
    }
    add(entry);
  }

  static long leaderOf(LogEntryProto entry) {
    ByteBuffer id = idOf(entry);
    long leader = id.hasRemaining() ? id.getLong(id.position() + Long.BYTES) : UNKNOWN;
    return leader > 1 ? leader : UNKNOWN;
  }

  private static ByteBuffer idOf(LogEntryProto entry) {
    return entry.getStateMachineLogEntry().getClientId().asReadOnlyByteBuffer();
  }

  /** For a new leader, which has added all the entries since its snapshot. */
  public ClientId nextId() {
    return ClientId.valueOf(
        new UUID(lastLeader, UUID.randomUUID().getLeastSignificantBits() & Long.MAX_VALUE));
  }
}
