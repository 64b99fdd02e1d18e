package obligo.storage.raft;

import java.io.IOException;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.storage.disk.ReplicaFolder;
import obligo.storage.disk.Snapshot;
import obligo.storage.disk.TermIndexes;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a seat has for one that needs a snapshot.
 *
 * <pre>
 * request = isDone
 * reply   = last firstOffset isStillLent
 * </pre>
 *
 * @param last the last entry of its latest snapshot
 * @param firstOffset its retention has dropped so many bytes of the archive
 * @param isStillLent whether the snapshot that the asker began to fetch is still kept for it
 */
record Offer(TermIndex last, long firstOffset, boolean isStillLent) {
  static Offer ask(Peers peers, int seat) throws IOException {
    return peers.ask(
        seat,
        Peers.Call.OFFER,
        out -> out.writeBool(false),
        in -> new Offer(TermIndexes.read(in), in.readAtMost(Long.MAX_VALUE), in.readBool()));
  }

  /** If this is lost, the loan expires. */
  static void giveBack(Peers peers, int seat) {
    var _ = peers.send(seat, Peers.Call.OFFER, out -> out.writeBool(true));
  }

  static void serve(ReplicaFolder disk, int asker, ByteReader in, ByteWriter out)
      throws IOException {
    if (in.readBool()) {
      disk.lent().end(asker);
    }
    Snapshot latest = disk.snapshot();
    new Offer(latest.last(), latest.catalog().first().offset(), disk.lent().renew(asker))
        .write(out);
  }

  void write(ByteWriter out) {
    TermIndexes.write(last, out);
    out.writeVarint(firstOffset);
    out.writeBool(isStillLent);
  }
}
