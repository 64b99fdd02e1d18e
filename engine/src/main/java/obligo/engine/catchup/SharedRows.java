package obligo.engine.catchup;

import it.unimi.dsi.fastutil.HashCommon;
import obligo.planner.Need;
import obligo.planner.Values;
import obligo.protocol.KeyDigest;
import obligo.protocol.Obligations;

/** Adds obligations to a batch, so that those which repeat a key share one row. */
final class SharedRows {
  /** A shared window grows to twice a reader's own and this, since each reader walks all of it. */
  private static final int SPARE_EPOCHS = 64;

  private final Obligations batch;

  /** An open hash table of the newest row for each question, key and arguments, plus one. */
  private int[] table = new int[8];

  SharedRows(Obligations batch) {
    this.batch = batch;
  }

  /** Returns the row. It is due only at its end if that is all that each of its readers needs. */
  int add(int question, KeyDigest key, Values arguments, long from, long to, boolean isDueAtEnd) {
    int known = table[find(question, key.high(), key.low(), arguments)] - 1;
    boolean agrees = known >= 0 && batch.isDueAtEnd(known) && batch.to(known) == to;
    int row = add(question, key.high(), key.low(), arguments, from, to);
    batch.setDueAtEnd(row, isDueAtEnd && (row != known || agrees));
    return row;
  }

  int add(int question, long keyHigh, long keyLow, Values arguments, long from, long to) {
    int at = find(question, keyHigh, keyLow, arguments);
    int row = table[at] - 1;
    if (row >= 0 && canServe(row, from, to)) {
      batch.widen(row, from, to);
      return row;
    }
    row = batch.add(question, keyHigh, keyLow, arguments, from, to);
    table[at] = row + 1;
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

  private int find(int question, long keyHigh, long keyLow, Values arguments) {
    int mask = table.length - 1;
    for (int at = HashCommon.mix((int) keyLow + 31 * arguments.hashCode() + question) & mask;
        ;
        at = (at + 1) & mask) {
      int row = table[at] - 1;
      if (row < 0
          || (batch.keyLow(row) == keyLow
              && batch.keyHigh(row) == keyHigh
              && batch.question(row) == question
              && batch.arguments(row).equals(arguments))) {
        return at;
      }
    }
  }

  private void grow() {
    table = new int[4 * table.length];
    for (int row = 0; row < batch.size(); row++) {
      table[
              find(
                  batch.question(row),
                  batch.keyHigh(row),
                  batch.keyLow(row),
                  batch.arguments(row))] =
          row + 1;
    }
  }
}
