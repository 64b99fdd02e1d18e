package obligo.engine.durable.settler;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.protocol.Frontier;
import obligo.protocol.Lasting.Cursor;

/**
 * What a settler's store holds for one owner, about the settler itself or about one share.
 *
 * @param generation rises whenever the owner must ask everything again. Earlier rows are then dead
 * @param firstMark random, so that no other generation or store has the same marks
 * @param mark rises with each batch that is stored
 * @param saved rows that matter only this far may have been deleted
 */
public record Account(int generation, long firstMark, long mark, Frontier saved) {
  static final Account NONE = new Account(0, Long.MAX_VALUE, Cursor.NO_MARK, Frontier.NOTHING);

  /** Whether the store has every row that is needed to answer from this cursor on. */
  public boolean serves(Cursor cursor, int[] nodes) {
    return firstMark <= cursor.mark()
        && cursor.mark() <= mark
        && cursor.through().covers(saved, nodes);
  }

  /** The next generation, which has no rows. */
  public Account renewed(long newMark) {
    return new Account(generation + 1, newMark, newMark, Frontier.NOTHING);
  }

  Account withBatch() {
    return new Account(generation, firstMark, mark + 1, saved);
  }

  public Account savedThrough(Frontier further) {
    return new Account(generation, firstMark, mark, further);
  }

  public void write(ByteWriter out) {
    out.writeVarint(generation);
    out.writeVarint(firstMark);
    out.writeVarint(mark);
    saved.write(out);
  }

  public static Account read(ByteReader in) {
    return new Account(in.readInt(), in.readVarint(), in.readVarint(), Frontier.read(in));
  }
}
