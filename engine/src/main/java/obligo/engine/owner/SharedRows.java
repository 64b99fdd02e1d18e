package obligo.engine.owner;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import obligo.planner.Values;
import obligo.protocol.KeyDigest;
import obligo.protocol.Obligations;
import obligo.protocol.Question;

/** Adds obligations to a batch, so that those which repeat a key share one row. */
public final class SharedRows {
  /** A shared window grows to twice a reader's own and this, since each reader walks all of it. */
  private static final int SPARE_EPOCHS = 64;

  private final Obligations batch;

  /** The newest row for each hash of a place, a question, a key and arguments. */
  private final Long2IntMap newest = new Long2IntOpenHashMap(0);

  public SharedRows(Obligations batch) {
    this.batch = batch;
  }

  /** Returns the row that has the obligation. */
  public int add(
      int[] place,
      Question question,
      KeyDigest key,
      Values arguments,
      long from,
      long to,
      boolean isDueAtEnd) {
    long hash =
        HashCommon.mix(HashCommon.mix(key.high() + question.hashCode()) + place[0])
            + arguments.hashCode();
    int row = newest.getOrDefault(hash, -1);
    if (row < 0 || !share(batch, row, place, question, key, arguments, from, to, isDueAtEnd)) {
      row = append(batch, place, question, key, arguments, from, to, isDueAtEnd);
      newest.put(hash, row);
    }
    return row;
  }

  /** Gives an obligation a row of its own, and returns that. */
  public static int append(
      Obligations batch,
      int[] place,
      Question question,
      KeyDigest key,
      Values arguments,
      long from,
      long to,
      boolean isDueAtEnd) {
    int row = batch.add(question, key.high(), key.low(), arguments, from, to);
    batch.setDueAtEnd(row, isDueAtEnd);
    if (batch.isMixed()) {
      batch.setPlace(row, place);
    }
    return row;
  }

  /**
   * Makes a row serve one more obligation and returns true, if it can. It is then due only at its
   * end if that is all that each of its readers needs.
   */
  public static boolean share(
      Obligations batch,
      int row,
      int[] place,
      Question question,
      KeyDigest key,
      Values arguments,
      long from,
      long to,
      boolean isDueAtEnd) {
    boolean fits =
        batch.keyLow(row) == key.low()
            && batch.keyHigh(row) == key.high()
            && batch.questionOf(row).equals(question)
            && Arrays.equals(batch.nodesOf(row), place)
            && batch.arguments(row).equals(arguments)
            && canServe(batch, row, from, to);
    if (fits) {
      boolean agrees = batch.isDueAtEnd(row) && batch.to(row) == to;
      batch.widen(row, from, to);
      batch.setDueAtEnd(row, isDueAtEnd && agrees);
    }
    return fits;
  }

  private static boolean canServe(Obligations batch, int row, long from, long to) {
    if (batch.needsAny(row) || batch.takesTotals()) {
      // Its one match, or a part of its total, might lie in only one of two windows.
      return batch.from(row) == from && batch.to(row) == to;
    }
    long united = Math.max(to, batch.to(row)) - Math.min(from, batch.from(row));
    return from <= batch.to(row) + 1
        && to + 1 >= batch.from(row)
        && united <= 2 * (to - from) + SPARE_EPOCHS;
  }
}
