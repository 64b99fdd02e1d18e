package obligo.engine.settler;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.Epochs;
import obligo.model.Prefetch;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;

/**
 * The rows of a batch that are about states, for as long as their windows are not over.
 *
 * <pre>
 * entry | key, high 64 | low 32 | row 28, traits 2, the value last told 2 | quiet through |
 * </pre>
 */
final class StateRows implements StateHistory.Sink {
  private static final int NOT_TOLD = 3;
  private static final int TOLD_MASK = 3;

  /** It has only a prefix, and no key has fitted yet. */
  private static final int LACKS_KEY = 1 << 2;

  private static final int MAY_HAVE_CHANGED = 1 << 3;
  private static final int ROW_SHIFT = 4;

  /** Its key does not change through this epoch, so it need not be read again before. */
  private static final int QUIET = 2;

  private static final int WIDTH = 3;

  private final OpenBatch batch;
  private final Obligations rows;
  private final int node;
  private final int firstTold;
  private long[] entries = {};
  private StateHistory[] histories = {};
  private int size;

  /** Those of all its rows, each once. */
  private final List<StateHistory> distinct = new ArrayList<>(1);

  private int reads;

  /** No row that may have changed reads an earlier epoch. */
  private long due = Epochs.FOREVER;

  /** The entry whose history is being read. */
  private int reading;

  /** It is ahead of a batch that has put rows off. */
  private long readThrough = -1;

  /** A resumed batch is told each value anew, even if it is off. */
  StateRows(OpenBatch batch, int node, boolean isResumed) {
    this.batch = batch;
    this.node = node;
    rows = batch.rows;
    firstTold = isResumed ? NOT_TOLD : Matches.OFF;
  }

  /** Rows must come in ascending order. */
  void add(int row, StateHistory history) {
    if (size == histories.length) {
      histories = Arrays.copyOf(histories, Math.max(rows.size() / 8 + 1, 2 * size));
      entries = Arrays.copyOf(entries, WIDTH * histories.length);
    }
    entries[WIDTH * size] = rows.keyHigh(row);
    entries[WIDTH * size + 1] =
        rows.keyLow(row) << Integer.SIZE
            | (long) row << ROW_SHIFT
            | (rows.prefixBits(row) > 0 ? LACKS_KEY : 0)
            | firstTold;
    entries[WIDTH * size + QUIET] = -1;
    histories[size] = history;
    if (!distinct.contains(history)) {
      distinct.add(history);
    }
    mark(size++);
  }

  boolean areKnownThrough(long epoch) {
    for (int entry = 0; entry < size; entry++) {
      if (histories[entry].next() <= epoch) {
        return false;
      }
    }
    return true;
  }

  /** See {@link StateHistory#lastToRead}. */
  long lastToRead(int mostChanges) {
    long last = Long.MAX_VALUE;
    for (StateHistory history : distinct) {
      last = Math.min(last, history.lastToRead(batch.through() + 1, mostChanges));
    }
    return last;
  }

  /** How many keys it has sought since the last call. */
  int takeReads() {
    int count = reads;
    reads = 0;
    return count;
  }

  long due() {
    return due;
  }

  /** Notes that the keys of the rows from {@code first} until {@code end} may have been set. */
  void noteChange(int first, int end) {
    int least = 0;
    for (int most = size; least < most; ) {
      int middle = (least + most) >>> 1;
      if (rowOf(middle) < first) {
        least = middle + 1;
      } else {
        most = middle;
      }
    }
    for (int entry = least; entry < size && rowOf(entry) < end; entry++) {
      mark(entry);
    }
  }

  private void mark(int entry) {
    entries[WIDTH * entry + 1] |= MAY_HAVE_CHANGED;
    due = Math.min(due, Math.max(batch.through() + 1, rows.from(rowOf(entry))));
  }

  /**
   * Adds the changes after the batch's epoch and up to this one to its matches. False if all
   * windows are then over.
   *
   * @param knowsChanges whether every change in those epochs has been {@linkplain #noteChange
   *     noted}
   */
  boolean read(long epoch, boolean knowsChanges) {
    if (knowsChanges && epoch < due) {
      return true;
    }
    due = Epochs.FOREVER;
    int kept = 0;
    long from = Math.max(readThrough, batch.through()) + 1;
    readThrough = Math.max(readThrough, epoch);
    for (int entry = 0; entry < size; entry++) {
      if (!knowsChanges && entry % Prefetch.BUNCH == 0) {
        prefetch(entry, from, epoch);
      }
      int row = rowOf(entry);
      if (rows.from(row) > epoch) {
        due = Math.min(due, rows.from(row));
      } else if (!knowsChanges || (entries[WIDTH * entry + 1] & MAY_HAVE_CHANGED) != 0) {
        read(entry, from, Math.min(rows.to(row), epoch));
      }
      if (rows.to(row) > epoch) {
        System.arraycopy(entries, WIDTH * entry, entries, WIDTH * kept, WIDTH);
        histories[kept++] = histories[entry];
      }
    }
    size = kept;
    return size > 0;
  }

  private void prefetch(int first, long from, long to) {
    long sum = 0;
    for (int entry = first; entry < Math.min(size, first + Prefetch.BUNCH); entry++) {
      if (entries[WIDTH * entry + QUIET] < to && from >= histories[entry].shedUntil()) {
        sum += histories[entry].log().touch(entries[WIDTH * entry]);
      }
    }
    Prefetch.keep(sum);
  }

  /** One part of each history has all the epochs from {@code least} on that the batch reads. */
  private void read(int entry, long least, long to) {
    long from = Math.max(least, rows.from(rowOf(entry)));
    if (from > to) {
      return;
    }
    reading = entry;
    entries[WIDTH * entry + 1] &= ~MAY_HAVE_CHANGED;
    if (to <= entries[WIDTH * entry + QUIET]) {
      return;
    }
    reads++;
    StateHistory history = histories[entry].partWith(least);
    StateLog log = history.log();
    long high = entries[WIDTH * entry];
    boolean lacksKey = (entries[WIDTH * entry + 1] & LACKS_KEY) != 0;
    int newest =
        lacksKey
            ? log.newestWithPrefix(high, rows.prefixBits(rowOf(entry)))
            : log.newest(high, (int) (entries[WIDTH * entry + 1] >>> Integer.SIZE));
    if (rows.to(rowOf(entry)) > to && history.next() > to + 1) {
      entries[WIDTH * entry + QUIET] = history.quietThrough(newest, to);
    }
    if (!lacksKey || newest == StateLog.NONE) {
      history.readFrom(newest, from, to, this);
      return;
    }
    // Its silence would be another key's if this is the wrong one, so it must speak.
    entries[WIDTH * entry] = log.high(newest);
    entries[WIDTH * entry + 1] =
        (long) log.low(newest) << Integer.SIZE | (long) rowOf(entry) << ROW_SHIFT | NOT_TOLD;
    int first = batch.matches().size();
    history.readFrom(newest, from, to, this);
    batch.matches().setWitness(first, Matches.witnessOf(log.high(newest), log.low(newest)));
  }

  @Override
  public void value(long epoch, int value) {
    long word = entries[WIDTH * reading + 1];
    if ((word & TOLD_MASK) != value) {
      entries[WIDTH * reading + 1] = (word & ~TOLD_MASK) | value;
      batch.matches().add(rowOf(reading), node, epoch, value);
    }
  }

  private int rowOf(int entry) {
    return (int) entries[WIDTH * entry + 1] >>> ROW_SHIFT;
  }
}
