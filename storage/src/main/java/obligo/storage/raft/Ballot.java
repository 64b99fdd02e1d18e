package obligo.storage.raft;

import java.io.IOException;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.disk.TermIndexes;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A candidate's request for a vote.
 *
 * @param last the candidate's last entry
 * @param preVote whether it only asks if it would get the vote
 */
record Ballot(long term, TermIndex last, boolean preVote) {
  /** The term is the voter's. */
  record Vote(boolean granted, long term) {
    void write(ByteWriter out) {
      out.writeBool(granted);
      out.writeVarint(term);
    }
  }

  static Ballot read(ByteReader in) {
    return new Ballot(in.readAtMost(Long.MAX_VALUE), TermIndexes.read(in), in.readBool());
  }

  Vote putTo(Peers peers, int seat) throws IOException {
    return peers.ask(
        seat, Peers.Call.VOTE, this::write, in -> new Vote(in.readBool(), in.readVarint()));
  }

  void write(ByteWriter out) {
    out.writeVarint(term);
    TermIndexes.write(last, out);
    out.writeBool(preVote);
  }
}
