package obligo.testbed.simulator;

import java.util.List;
import java.util.function.LongConsumer;
import obligo.state.Changes;
import obligo.state.Row;
import obligo.state.StateStore;
import obligo.state.Table;
import org.jspecify.annotations.Nullable;

/** Tells how many bytes each commit has. */
record CountingStore(StateStore store, LongConsumer takerOfBytes) implements StateStore {
  @Override
  public byte @Nullable [] get(Table table, byte[] key) {
    return store.get(table, key);
  }

  @Override
  public List<Row> scan(Table table, byte[] from, byte[] end, int limit) {
    return store.scan(table, from, end, limit);
  }

  @Override
  public boolean mayHave(long digest) {
    return store.mayHave(digest);
  }

  @Override
  public void commit(Changes changes, Runnable whenSaved) {
    takerOfBytes.accept(changes.toBytes().length);
    store.commit(changes, whenSaved);
  }
}
