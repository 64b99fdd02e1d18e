package obligo.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A store as it will be once all that has been written here is saved. Changes gather until they are
 * {@linkplain #cut cut}, and those of one cut are then {@linkplain #commit committed} together. So
 * after a crash the store is as it was at some cut.
 */
public final class Tables {
  /** Work that can wait does so while more than this is not saved. */
  private static final long MOST_UNSAVED_BYTES = 32 << 20;

  /** About so long it takes to read a row that is in memory, and to work on it. */
  private static final long NANOS_A_ROW = 25_000;

  private record Place(Table table, ByteBuffer key) {}

  private final StateStore store;
  private Changes open = new Changes();
  private Changes cut = new Changes();
  private List<Runnable> waiting = new ArrayList<>();
  private List<Runnable> waitingForCut = List.of();
  private boolean hasCut;

  /** The rows that have only been {@linkplain #putLazily put lazily} since they were last cut. */
  private final Set<Place> lazy = new HashSet<>();

  private long lazyRewrites;
  private long deletedRowsScanned;
  private long nanosTaken;

  public Tables(StateStore store) {
    this.store = store;
  }

  public byte @Nullable [] get(Table table, byte[] key) {
    var newest = open.near(table, key);
    if (newest.containsKey(key)) {
      return newest.get(key);
    }
    var older = cut.near(table, key);
    return older.containsKey(key) ? older.get(key) : store.get(table, key);
  }

  /** Whether a row has been put or deleted since the last commit that is saved. */
  public boolean isChanged(Table table, byte[] key) {
    return open.near(table, key).containsKey(key) || cut.near(table, key).containsKey(key);
  }

  public void put(Table table, byte[] key, byte[] value) {
    set(table, key, value);
  }

  /** Puts a value that {@link #cutAllButTheLazy} may leave for a later cut. */
  public void putLazily(Table table, byte[] key, byte[] value) {
    if (open.near(table, key).containsKey(key)) {
      lazyRewrites++;
    } else {
      lazy.add(new Place(table, ByteBuffer.wrap(key)));
    }
    open.set(table, key, value);
  }

  /** How often since the last cut a row was put lazily that had been changed already. */
  public long lazyRewrites() {
    return lazyRewrites;
  }

  public void delete(Table table, byte[] key) {
    set(table, key, null);
  }

  private void set(Table table, byte[] key, byte @Nullable [] value) {
    if (!lazy.isEmpty()) {
      lazy.remove(new Place(table, ByteBuffer.wrap(key)));
    }
    open.set(table, key, value);
  }

  /** See {@link StateStore#mayHave}. */
  public boolean mayHave(Table table, long digest) {
    return store.mayHave(digest) || open.touches(table, digest) || cut.touches(table, digest);
  }

  /**
   * The rows as the store has them. Those that are {@linkplain #isChanged changed} may be stale.
   */
  public List<Row> scanSaved(Table table, byte[] from, byte[] end, int limit) {
    return store.scan(table, from, end, limit);
  }

  /** See {@link StateStore#scan}. In a table by digest, both keys must have the same digest. */
  public List<Row> scan(Table table, byte[] from, byte[] end, int limit) {
    if (table.isByDigest() && Keys.digestOf(from) != Keys.digestOf(end)) {
      throw new IllegalArgumentException("Changes are sorted only within a digest");
    }
    var older = cut.near(table, from);
    var newest = open.near(table, from);
    if (older.isEmpty() && newest.isEmpty()) {
      return Keys.ORDER.compare(from, end) < 0 ? store.scan(table, from, end, limit) : List.of();
    }
    List<Row> rows = new ArrayList<>();
    for (byte[] next = from; rows.size() < limit && Keys.ORDER.compare(next, end) < 0; ) {
      NavigableMap<byte[], byte @Nullable []> merged = new TreeMap<>(Keys.ORDER);
      List<Row> saved = store.scan(table, next, end, limit);
      saved.forEach(row -> merged.put(row.key(), row.value()));
      byte[] reached = saved.size() < limit ? end : Keys.after(saved.getLast().key());
      reached = overlay(older, next, reached, limit, merged);
      reached = overlay(newest, next, reached, limit, merged);
      for (var row : merged.headMap(reached).entrySet()) {
        byte[] value = row.getValue();
        if (value != null && rows.size() < limit) {
          rows.add(new Row(row.getKey(), value));
        }
        deletedRowsScanned += value == null ? 1 : 0;
      }
      next = reached;
    }
    return rows;
  }

  /** A running count of the rows that scans have passed over, whose deletion was not yet saved. */
  public long deletedRowsScanned() {
    return deletedRowsScanned;
  }

  /**
   * How many rows could have been worked on while reads have waited for the disk, since the last
   * call. Whoever reads row after row counts that as work, so that a slow disk makes no step long.
   */
  public int takeRowsWaited() {
    long rows = (store.nanosWaited() - nanosTaken) / NANOS_A_ROW;
    nanosTaken += rows * NANOS_A_ROW;
    return (int) Math.min(rows, Short.MAX_VALUE);
  }

  /** Lays at most so many changes over the rows, and returns the key up to which none is left. */
  private static byte[] overlay(
      NavigableMap<byte[], byte @Nullable []> changes,
      byte[] from,
      byte[] end,
      int limit,
      NavigableMap<byte[], byte @Nullable []> rows) {
    int left = limit;
    for (var change : changes.subMap(from, end).entrySet()) {
      if (left-- == 0) {
        return change.getKey();
      }
      rows.put(change.getKey(), change.getValue());
    }
    return end;
  }

  /** Runs an action once all that has been written so far is saved. */
  public void whenSaved(Runnable action) {
    waiting.add(action);
  }

  public boolean hasRoom() {
    return open.bytes() + cut.bytes() < MOST_UNSAVED_BYTES;
  }

  public boolean hasUnsaved() {
    return hasCut || !open.isEmpty() || !waiting.isEmpty();
  }

  /** Whether the last cut has yet to be saved. */
  public boolean hasCut() {
    return hasCut;
  }

  /** Sets aside all that has been written. It is an error while it {@link #hasCut}. */
  public void cut() {
    lazy.clear();
    cutAllButTheLazy();
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each key wraps the whole of its array.
  public void cutAllButTheLazy() {
    if (hasCut) {
      throw new IllegalStateException("The last cut is not saved yet");
    }
    hasCut = true;
    cut = open;
    open = new Changes();
    for (Place each : lazy) {
      byte[] key = each.key.array();
      open.set(each.table, key, cut.remove(each.table, key));
    }
    lazyRewrites = 0;
    waitingForCut = waiting;
    waiting = new ArrayList<>();
  }

  /** Saves the last cut. Call it once for each. */
  public void commit() {
    store.commit(
        cut,
        () -> {
          hasCut = false;
          cut = new Changes();
          List<Runnable> actions = waitingForCut;
          waitingForCut = List.of();
          actions.forEach(Runnable::run);
        });
  }
}
