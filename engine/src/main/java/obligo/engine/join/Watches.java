package obligo.engine.join;

import java.util.Arrays;

/**
 * The obligations that wait for events, in a hash table by the digest of their keys. Each is a
 * <b>watch</b>. None is ever looked for in order to remove it: one that has expired is unlinked
 * when an event meets it, and dropped when the table is next full.
 *
 * <pre>
 * watch   | digest, high 64 | row of its batch 32 | next in its bucket 32 |     and its watcher
 * </pre>
 */
public final class Watches {
  /** Stands for one batch of obligations. */
  public interface Watcher {
    /** Once this is false for a row, it stays so. */
    boolean wants(int row);

    /** The run has events that are very likely to have the row's key. */
    void meet(int row, Run run);
  }

  private static final int SMALLEST = 16;
  private static final int NONE = -1;

  private long[] words = new long[0];
  private Watcher[] watchers = new Watcher[0];
  private int[] buckets = {NONE};
  private int size;

  public void add(long high, Watcher watcher, int row) {
    if (size == watchers.length) {
      rebuild();
    }
    link(high, watcher, row);
  }

  /** Has each watch meet the run once, if the run has its key. Returns how many did. */
  public int probe(Run run) {
    int met = 0;
    for (int row = 0; row < run.size() && size > 0; row++) {
      if (row == 0 || run.high(row) != run.high(row - 1)) {
        met += probe(run.high(row), run);
      }
    }
    return met;
  }

  /** Has every watch meet the run, and returns how many there are. */
  public int meetAll(Run run) {
    for (int watch = 0; watch < size; watch++) {
      if (watchers[watch].wants(row(watch))) {
        watchers[watch].meet(row(watch), run);
      }
    }
    return size;
  }

  private int probe(long high, Run run) {
    int met = 0;
    int previous = NONE;
    for (int watch = buckets[bucket(high)]; watch != NONE; watch = next(watch)) {
      if (words[2 * watch] != high) {
        previous = watch;
      } else if (watchers[watch].wants(row(watch))) {
        watchers[watch].meet(row(watch), run);
        met++;
        previous = watch;
      } else if (previous == NONE) {
        buckets[bucket(high)] = next(watch);
      } else {
        words[2 * previous + 1] = pack(row(previous), next(watch));
      }
    }
    return met;
  }

  private void rebuild() {
    int kept = 0;
    for (int watch = 0; watch < size; watch++) {
      if (watchers[watch].wants(row(watch))) {
        words[2 * kept] = words[2 * watch];
        words[2 * kept + 1] = words[2 * watch + 1];
        watchers[kept++] = watchers[watch];
      }
    }
    int capacity = Math.max(SMALLEST, 4 * Integer.highestOneBit(kept));
    if (capacity != watchers.length) {
      words = Arrays.copyOf(words, 2 * capacity);
      watchers = Arrays.copyOf(watchers, capacity);
      buckets = new int[2 * capacity];
    }
    Arrays.fill(buckets, NONE);
    size = 0;
    for (int watch = 0; watch < kept; watch++) {
      link(words[2 * watch], watchers[watch], row(watch));
    }
  }

  private void link(long high, Watcher watcher, int row) {
    words[2 * size] = high;
    words[2 * size + 1] = pack(row, buckets[bucket(high)]);
    watchers[size] = watcher;
    buckets[bucket(high)] = size++;
  }

  /** Buckets are in the order of a run's rows, so a probe reads them from first to last. */
  private int bucket(long high) {
    return (int) Math.unsignedMultiplyHigh(high, buckets.length);
  }

  private int row(int watch) {
    return (int) (words[2 * watch + 1] >>> Integer.SIZE);
  }

  private int next(int watch) {
    return (int) words[2 * watch + 1];
  }

  private static long pack(int row, int next) {
    return ((long) row << Integer.SIZE) | Integer.toUnsignedLong(next);
  }
}
