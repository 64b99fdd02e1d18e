package obligo.control;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.formats.Sha256;

/**
 * Names one record of the control log. Equal marks mean equal histories up to there.
 *
 * @param index how many records there are up to and including it
 * @param digest of it and all before it
 */
public record ChainMark(long index, long digest) {
  /** Before the first record. */
  public static final ChainMark NONE = new ChainMark(0, 0);

  /** The mark of the next record, which has these bytes. */
  ChainMark after(byte[] record) {
    MessageDigest sha = Sha256.begin();
    sha.update(ByteBuffer.allocate(Long.BYTES).putLong(digest).flip());
    return new ChainMark(index + 1, ByteBuffer.wrap(sha.digest(record)).getLong());
  }

  public static ChainMark read(ByteReader in) {
    return new ChainMark(in.readAtMost(Long.MAX_VALUE / 2), in.readLong());
  }

  public void write(ByteWriter out) {
    out.writeVarint(index);
    out.writeLong(digest);
  }
}
