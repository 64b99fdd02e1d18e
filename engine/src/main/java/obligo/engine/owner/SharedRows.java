package obligo.engine.owner;

import it.unimi.dsi.fastutil.HashCommon;
import obligo.planner.Need;
import obligo.planner.Values;
import obligo.protocol.KeyDigest;
import obligo.protocol.Obligations;

/** Adds obligations to a batch, so that those which repeat a key share one row. */
public final class SharedRows {
  /** A shared window grows to twice a reader's own and this, since each reader walks all of it. */
  private static final int SPARE_EPOCHS = 64;

  private final Obligations batch;

  /**
   * An open hash table of the newest row for each place, question, key and arguments. A cell has
   * the hash in its high half, so that a new key reads no row, and the row plus one in its low
   * half.
   */
  private long[] table;

  public SharedRows(Obligations batch, int expectedRows) {
    this.batch = batch;
    table = new long[HashCommon.nextPowerOfTwo(2 * expectedRows + 2)];
  }

  /**
   * Returns the row. It is due only at its end if that is all that each of its readers needs.
   *
   * @param place rows of a mixed batch are shared only if they are given the very same array
   */
  public int add(
      int[] place,
      int question,
      KeyDigest key,
      Values arguments,
      long from,
      long to,
      boolean isDueAtEnd) {
    long mixed = HashCommon.mix(key.high() + key.low()) + 1021L * question + place[0];
    int hash = (int) HashCommon.mix(31 * mixed + (arguments.isEmpty() ? 0 : arguments.hashCode()));
    int at = find(hash, place, question, key, arguments);
    int row = (int) table[at] - 1;
    if (row >= 0 && canServe(row, from, to)) {
      boolean agrees = batch.isDueAtEnd(row) && batch.to(row) == to;
      batch.widen(row, from, to);
      batch.setDueAtEnd(row, isDueAtEnd && agrees);
      return row;
    }
    row = batch.add(question, key.high(), key.low(), arguments, from, to);
    batch.setDueAtEnd(row, isDueAtEnd);
    if (batch.isMixed()) {
      batch.setPlace(row, place);
    }
    table[at] = (long) hash << Integer.SIZE | (row + 1);
    if (2 * batch.size() > table.length) {
      grow();
    }
    return row;
  }

  private boolean canServe(int row, long from, long to) {
    if (batch.need(row) == Need.ANY) {
      // Its one match might lie in only one of two windows.
      return batch.from(row) == from && batch.to(row) == to;
    }
    long united = Math.max(to, batch.to(row)) - Math.min(from, batch.from(row));
    return from <= batch.to(row) + 1
        && to + 1 >= batch.from(row)
        && united <= 2 * (to - from) + SPARE_EPOCHS;
  }

  @SuppressWarnings("ReferenceEquality") // Rows about one place are given the same array.
  private int find(int hash, int[] place, int question, KeyDigest key, Values arguments) {
    int mask = table.length - 1;
    for (int at = hash & mask; ; at = (at + 1) & mask) {
      int row = (int) table[at] - 1;
      if (row < 0
          || ((int) (table[at] >>> Integer.SIZE) == hash
              && batch.keyLow(row) == key.low()
              && batch.keyHigh(row) == key.high()
              && batch.question(row) == question
              && (!batch.isMixed() || batch.nodesOf(row) == place)
              && batch.arguments(row).equals(arguments))) {
        return at;
      }
    }
  }

  private void grow() {
    long[] old = table;
    table = new long[4 * old.length];
    int mask = table.length - 1;
    for (long cell : old) {
      if (cell != 0) {
        int at = (int) (cell >>> Integer.SIZE) & mask;
        while (table[at] != 0) {
          at = (at + 1) & mask;
        }
        table[at] = cell;
      }
    }
  }
}
