package obligo.node.host;

import java.util.List;
import obligo.state.Changes;
import obligo.state.Row;
import obligo.state.StateStore;
import obligo.state.Table;
import org.jspecify.annotations.Nullable;

/** Tells a monitor, which has no clock within a step, how long its reads have waited. */
final class TimedStore implements StateStore {
  /** A read that finds its blocks in memory takes less than this, besides its rows. */
  private static final long NANOS_OF_A_READ = 50_000;

  private static final long NANOS_OF_A_ROW = 2_000;

  private final StateStore store;
  private long nanosWaited;

  TimedStore(StateStore store) {
    this.store = store;
  }

  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    long began = System.nanoTime();
    byte[] value = store.get(table, key);
    noteRead(began, 1);
    return value;
  }

  @Override
  public List<Row> scan(Table table, byte[] from, byte[] end, int limit) {
    long began = System.nanoTime();
    List<Row> rows = store.scan(table, from, end, limit);
    noteRead(began, rows.size());
    return rows;
  }

  private void noteRead(long began, int rows) {
    nanosWaited += Math.max(0, System.nanoTime() - began - NANOS_OF_A_READ - rows * NANOS_OF_A_ROW);
  }

  @Override
  public long nanosWaited() {
    return nanosWaited;
  }

  @Override
  public boolean mayHave(long digest) {
    return store.mayHave(digest);
  }

  @Override
  public void commit(Changes changes, Runnable whenSaved) {
    store.commit(changes, whenSaved);
  }
}
