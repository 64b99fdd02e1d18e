package obligo.engine.durable;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.protocol.Lasting.Cursor;

/**
 * What a settler's store holds for one owner.
 *
 * @param generation rises whenever the owner must ask everything again. Earlier rows are then dead
 * @param firstMark random, so that no other generation or store has the same marks
 * @param mark rises with each batch that is stored
 * @param saved rows that matter only through this epoch may have been deleted
 */
record Account(int generation, long firstMark, long mark, long saved) {
  static final Account NONE = new Account(0, Long.MAX_VALUE, Cursor.NO_MARK, -1);

  /** Whether the store has every row that is needed to answer from this cursor on. */
  boolean serves(Cursor cursor) {
    return firstMark <= cursor.mark() && cursor.mark() <= mark && saved <= cursor.through();
  }

  Account withBatch() {
    return new Account(generation, firstMark, mark + 1, saved);
  }

  Account savedThrough(long epoch) {
    return new Account(generation, firstMark, mark, Math.max(saved, epoch));
  }

  void write(ByteWriter out) {
    out.writeVarint(generation);
    out.writeVarint(firstMark);
    out.writeVarint(mark);
    out.writeZigzag(saved);
  }

  static Account read(ByteReader in) {
    return new Account(in.readInt(), in.readVarint(), in.readVarint(), in.readZigzag());
  }
}
