package obligo.engine.durable.keeper;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import obligo.engine.durable.rows.Durability;
import obligo.protocol.Lasting;

/**
 * A set of <b>cells</b>. A key's cell is its first {@link Lasting.Filter#CELL_BITS} bits, so the
 * set takes about 2 MiB at most, however many keys it stands for.
 */
final class KeyCells {
  /** More would take as much heap as a bit for every cell. */
  private static final int MOST_HASHED = 1 << 17;

  private IntSet few = new IntOpenHashSet();
  private final BitSet many = new BitSet(0);

  /** A row that has only a prefix has the cell of every key that it matches. */
  static int of(long keyHigh, Durability durability) {
    return (int) (durability.prefixOf(keyHigh) >>> -Lasting.Filter.CELL_BITS);
  }

  /** Returns whether it is new. */
  boolean add(int cell) {
    if (contains(cell)) {
      return false;
    } else if (few.size() == MOST_HASHED) {
      few.forEach(many::set);
      few = IntSet.of();
    }
    if (many.isEmpty()) {
      few.add(cell);
    } else {
      many.set(cell);
    }
    return true;
  }

  boolean contains(int cell) {
    return many.get(cell) || few.contains(cell);
  }
}
