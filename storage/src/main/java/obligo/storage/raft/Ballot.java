package obligo.storage.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;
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
    return putTo(peers, seat, _ -> {});
  }

  /** Tells {@code onAnswer} how long the answer took, even if the caller has stopped waiting. */
  Vote putTo(Peers peers, int seat, Consumer<Duration> onAnswer) throws IOException {
    long askedNanos = System.nanoTime();
    var sent = peers.send(seat, Peers.Call.VOTE, this::write);
    var _ = sent.thenRun(() -> onAnswer.accept(Duration.ofNanos(System.nanoTime() - askedNanos)));
    return peers.await(seat, sent, in -> new Vote(in.readBool(), in.readVarint()));
  }

  void write(ByteWriter out) {
    out.writeVarint(term);
    TermIndexes.write(last, out);
    out.writeBool(preVote);
  }
}
