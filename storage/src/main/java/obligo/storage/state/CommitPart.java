package obligo.storage.state;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * Says which bytes of a commit one command of the journal carries. A commit is cut up so that
 * batches can pass between its parts.
 *
 * @param previous the commit whose rows it changes
 * @param total the length of the whole commit
 */
public record CommitPart(CommitId id, CommitId previous, int total, int offset, int length) {
  public static CommitPart read(ByteReader in) {
    return new CommitPart(
        CommitId.read(in), CommitId.read(in), in.readInt(), in.readInt(), in.readInt());
  }

  public void write(ByteWriter out) {
    id.write(out);
    previous.write(out);
    out.writeVarint(total);
    out.writeVarint(offset);
    out.writeVarint(length);
  }

  boolean isLast() {
    return offset + length == total;
  }
}
