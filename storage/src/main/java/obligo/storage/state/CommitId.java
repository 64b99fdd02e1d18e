package obligo.storage.state;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * Names a commit, and so the rows that a store has after it.
 *
 * @param number counts a journal's commits from 1
 * @param nonce random, since a journal that has lost its end uses the same numbers again
 */
public record CommitId(long number, long nonce) {
  /** An empty store. A commit that follows this replaces all rows. */
  public static final CommitId NONE = new CommitId(0, 0);

  public static CommitId read(ByteReader in) {
    long number = in.readVarint();
    return number == 0 ? NONE : new CommitId(number, in.readLong());
  }

  public void write(ByteWriter out) {
    out.writeVarint(number);
    if (number != 0) {
      out.writeLong(nonce);
    }
  }
}
