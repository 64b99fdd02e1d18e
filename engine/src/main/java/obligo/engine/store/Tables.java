package obligo.engine.store;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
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

  private final StateStore store;
  private Changes open = new Changes();
  private Changes cut = new Changes();
  private List<Runnable> waiting = new ArrayList<>();
  private List<Runnable> waitingForCut = List.of();
  private boolean hasCut;

  public Tables(StateStore store) {
    this.store = store;
  }

  public byte @Nullable [] get(Table table, byte[] key) {
    if (open.of(table).containsKey(key)) {
      return open.of(table).get(key);
    }
    return cut.of(table).containsKey(key) ? cut.of(table).get(key) : store.get(table, key);
  }

  public void put(Table table, byte[] key, byte[] value) {
    open.set(table, key, value);
  }

  public void delete(Table table, byte[] key) {
    open.set(table, key, null);
  }

  /** See {@link StateStore#mayHave}. */
  public boolean mayHave(long digest) {
    return store.mayHave(digest) || open.puts(digest) || cut.puts(digest);
  }

  /** See {@link StateStore#scan}. */
  public List<Row> scan(Table table, byte[] from, byte[] end, int limit) {
    List<Row> rows = new ArrayList<>();
    for (byte[] next = from; rows.size() < limit && Keys.ORDER.compare(next, end) < 0; ) {
      NavigableMap<byte[], byte @Nullable []> merged = new TreeMap<>(Keys.ORDER);
      List<Row> saved = store.scan(table, next, end, limit);
      saved.forEach(row -> merged.put(row.key(), row.value()));
      byte[] reached = saved.size() < limit ? end : Keys.after(saved.getLast().key());
      reached = overlay(cut.of(table), next, reached, limit, merged);
      reached = overlay(open.of(table), next, reached, limit, merged);
      for (var row : merged.headMap(reached).entrySet()) {
        byte[] value = row.getValue();
        if (value != null && rows.size() < limit) {
          rows.add(new Row(row.getKey(), value));
        }
      }
      next = reached;
    }
    return rows;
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
    if (hasCut) {
      throw new IllegalStateException("The last cut is not saved yet");
    }
    hasCut = true;
    cut = open;
    open = new Changes();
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
