package obligo.storage.disk;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import org.apache.ratis.server.protocol.TermIndex;

/** The term and index of a log entry, as varints. The index is -1 before the first entry. */
public final class TermIndexes {
  private TermIndexes() {}

  public static TermIndex read(ByteReader in) {
    return TermIndex.valueOf(in.readAtMost(Long.MAX_VALUE), in.readAtMost(Long.MAX_VALUE) - 1);
  }

  public static void write(TermIndex entry, ByteWriter out) {
    out.writeVarint(entry.getTerm());
    out.writeVarint(entry.getIndex() + 1);
  }
}
