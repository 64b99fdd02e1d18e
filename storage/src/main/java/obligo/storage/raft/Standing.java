package obligo.storage.raft;

import java.io.IOException;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.ReplicaStatus.Phase;
import obligo.storage.disk.TermIndexes;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * How far a replica is. It tells this to any other member, even from behind its barrier.
 *
 * @param last its last entry
 * @param fitToLead whether its disk has more free than the reserve, and no snapshot that is known
 *     to be damaged, and its host does not hang
 */
public record Standing(long term, TermIndex last, Phase phase, long applied, boolean fitToLead) {
  static final Standing NOTHING = floor(0, TermIndex.INITIAL_VALUE);

  /** What stands for the answer of a seat that gives none. */
  static Standing floor(long term, TermIndex last) {
    return new Standing(term, last, Phase.DOWN, -1, false);
  }

  /** A floor with the later of the two terms, and the later of the two entries. */
  Standing atLeast(Standing other) {
    return floor(Math.max(term, other.term), last.compareTo(other.last) < 0 ? other.last : last);
  }

  static Standing ask(Peers peers, int seat) throws IOException {
    return peers.ask(seat, Peers.Call.STANDING, _ -> {}, Standing::read);
  }

  static Standing read(ByteReader in) {
    return new Standing(
        in.readVarint(),
        TermIndexes.read(in),
        Phase.values()[in.readBelow(Phase.values().length)],
        in.readZigzag(),
        in.readBool());
  }

  void write(ByteWriter out) {
    out.writeVarint(term);
    TermIndexes.write(last, out);
    out.writeVarint(phase.ordinal());
    out.writeZigzag(applied);
    out.writeBool(fitToLead);
  }
}
