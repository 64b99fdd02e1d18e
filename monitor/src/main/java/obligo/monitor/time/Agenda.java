package obligo.monitor.time;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.function.Consumer;
import obligo.model.Prefetch;
import org.jspecify.annotations.Nullable;

/**
 * Entries by the epoch at which they fall due. Removing one costs the same however far off that is.
 */
public final class Agenda<T extends Agenda.Entry> {

  /** Something that can be on one agenda at a time. */
  public static class Entry {
    private @Nullable Row row;
    private int place;

    public final boolean isScheduled() {
      return row != null;
    }

    /** Its epoch; later than {@code FOREVER} if it is on no agenda. */
    public final long due() {
      return row == null ? Long.MAX_VALUE : row.epoch;
    }

    /** Reads what will be needed when it falls due: see {@link Prefetch}. */
    public long prefetch() {
      return place;
    }
  }

  /**
   * One epoch's entries, in order and with holes. Unlike a linked list's, they can be read ahead.
   */
  private static final class Row {
    final long epoch;
    @Nullable Entry[] entries = new Entry[2];
    int end;
    int size;

    Row(long epoch) {
      this.epoch = epoch;
    }

    void add(Entry entry) {
      if (end == entries.length) {
        entries = Arrays.copyOf(entries, 2 * end);
      }
      entry.row = this;
      entry.place = end;
      entries[end++] = entry;
      size++;
    }

    void remove(Entry entry) {
      entries[entry.place] = null;
      entry.row = null;
      if (--size > 0 && size < end / SPARSE) {
        closeHoles();
      }
    }

    /** Takes a new array, so that a visit can go on through the old one. */
    private void closeHoles() {
      @Nullable Entry[] old = entries;
      entries = new Entry[2 * size];
      end = 0;
      size = 0;
      for (Entry entry : old) {
        if (entry != null) {
          add(entry);
        }
      }
    }
  }

  private static final int SPARSE = 16;
  private static final int RECENT_ROWS = 64;

  private final Long2ObjectSortedMap<Row> rows = new Long2ObjectRBTreeMap<>();
  private final @Nullable Row[] recent = new Row[RECENT_ROWS];

  public boolean isEmpty() {
    return rows.isEmpty();
  }

  /** The first epoch at which something is due, or {@code FOREVER}. */
  public long first() {
    return rows.isEmpty() ? FOREVER : rows.firstLongKey();
  }

  /** A bit for each of so many epochs from {@code first} on, set if something is due then. */
  public long dueFrom(long first, int epochs) {
    long bits = 0;
    for (var due = rows.subMap(first, first + epochs).keySet().iterator(); due.hasNext(); ) {
      bits |= 1L << (due.nextLong() - first);
    }
    return bits;
  }

  public void schedule(T scheduled, long epoch) {
    Entry entry = scheduled;
    if (entry.due() == epoch) {
      return;
    }
    cancel(scheduled);
    rowOf(epoch).add(entry);
  }

  public void cancel(T cancelled) {
    Entry entry = cancelled;
    Row row = entry.row;
    if (row != null) {
      row.remove(entry);
      if (row.size == 0) {
        rows.remove(row.epoch);
        recent[placeOf(row.epoch)] = null;
      }
    }
  }

  /** Visits what is due by this epoch, earliest first. The visitor may cancel what it is given. */
  @SuppressWarnings("unchecked") // A row holds only what was scheduled.
  public void forEachDueBy(long epoch, Consumer<T> visitor) {
    if (rows.isEmpty() || rows.firstLongKey() > epoch) {
      return;
    }
    for (Row row : new ArrayList<>(rows.headMap(epoch + 1).values())) {
      @Nullable Entry[] entries = row.entries;
      for (int i = 0; i < entries.length; i++) {
        if (i % Prefetch.BUNCH == 0) {
          prefetch(entries, i);
        }
        if (entries[i] != null) {
          visitor.accept((T) entries[i]);
        }
      }
    }
  }

  private static void prefetch(@Nullable Entry[] entries, int from) {
    long sum = 0;
    for (int i = from; i < Math.min(from + Prefetch.BUNCH, entries.length); i++) {
      Entry entry = entries[i];
      sum += entry == null ? 0 : entry.place;
    }
    for (int i = from; i < Math.min(from + Prefetch.BUNCH, entries.length); i++) {
      Entry entry = entries[i];
      sum += entry == null ? 0 : entry.prefetch();
    }
    Prefetch.keep(sum);
  }

  private Row rowOf(long epoch) {
    Row row = recent[placeOf(epoch)];
    if (row == null || row.epoch != epoch) {
      row = rows.computeIfAbsent(epoch, _ -> new Row(epoch));
      recent[placeOf(epoch)] = row;
    }
    return row;
  }

  private static int placeOf(long epoch) {
    // The higher bits count too, since long deadlines tend to be round numbers.
    return (int) (epoch + (epoch >>> 6)) & (RECENT_ROWS - 1);
  }
}
