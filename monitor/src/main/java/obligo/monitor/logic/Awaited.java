package obligo.monitor.logic;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import obligo.model.Epochs;

/**
 * What some formulas wait for. None of them can be decided before a new match, or before a node
 * answer of some {@link #query} reaches its {@link #epoch}. A query that is not listed will not be
 * read again.
 */
public final class Awaited {
  /**
   * In place of an epoch: nothing more is wanted of the query, but its answers will be read again.
   */
  public static final long KEPT = Epochs.FOREVER + 1;

  private final IntArrayList queries = new IntArrayList();
  private final LongArrayList epochs = new LongArrayList();

  public int size() {
    return queries.size();
  }

  public int query(int i) {
    return queries.getInt(i);
  }

  public long epoch(int i) {
    return epochs.getLong(i);
  }

  void add(int query, long epoch) {
    queries.add(query);
    epochs.add(epoch);
  }

  void set(int i, long epoch) {
    epochs.set(i, epoch);
  }

  void forgetFrom(int size) {
    queries.size(size);
    epochs.size(size);
  }
}
