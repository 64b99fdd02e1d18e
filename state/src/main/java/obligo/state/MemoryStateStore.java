package obligo.state;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A store in the heap, for the simulator and for {@code backtest}. */
public final class MemoryStateStore {
  private final Map<Table, MemoryTable> tables = new EnumMap<>(Table.class);
  private final Long2IntOpenHashMap rowsByDigest = new Long2IntOpenHashMap();
  private int openings;

  /**
   * Opens it for a new monitor. The one before has crashed: a commit of its own that is not yet
   * saved is lost, and so is any later one.
   *
   * @param later runs a task on the monitor's thread, after as long as a commit should take
   */
  public StateStore open(Consumer<Runnable> later) {
    return new Opening(++openings, later);
  }

  public int rows(Table table) {
    return of(table).size();
  }

  /** What a backup would hold now. */
  public MemoryStateStore copy() {
    var copy = new MemoryStateStore();
    tables.forEach(
        (table, rows) ->
            rows.scan(Keys.first(), Keys.end(), Integer.MAX_VALUE)
                .forEach(row -> copy.set(table, row.key(), row.value())));
    return copy;
  }

  private MemoryTable of(Table table) {
    return tables.computeIfAbsent(table, MemoryTable::new);
  }

  private void set(Table table, byte[] key, byte @Nullable [] value) {
    byte[] old = of(table).set(key, value);
    int more = Boolean.compare(value != null, old != null);
    if (table.isByDigest() && rowsByDigest.addTo(Keys.digestOf(key), more) + more == 0) {
      rowsByDigest.remove(Keys.digestOf(key));
    }
  }

  private final class Opening implements StateStore {
    private final int number;
    private final Consumer<Runnable> later;

    Opening(int number, Consumer<Runnable> later) {
      this.number = number;
      this.later = later;
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      requireOpen();
      return of(table).get(key);
    }

    @Override
    public List<Row> scan(Table table, byte[] from, byte[] end, int limit) {
      requireOpen();
      return of(table).scan(from, end, limit);
    }

    @Override
    public boolean mayHave(long digest) {
      requireOpen();
      return rowsByDigest.containsKey(digest);
    }

    @Override
    public void commit(Changes changes, Runnable whenSaved) {
      byte[] sent = changes.toBytes();
      later.accept(
          () -> {
            if (number == openings) {
              Changes.read(sent, MemoryStateStore.this::set);
              whenSaved.run();
            }
          });
    }

    /** Its successor's changes would look like silence to a monitor that has been replaced. */
    private void requireOpen() {
      if (number != openings) {
        throw new StoreClosed();
      }
    }
  }
}
