package obligo.engine.join;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import obligo.model.Prefetch;

/**
 * The obligations that wait for events, in a hash table by the digest of their keys. Each is a
 * <b>watch</b>. None is ever looked for in order to remove it: those that have expired are dropped
 * together, when the table is full or events have met many of them.
 *
 * <pre>
 * watch   | digest, high 58 | bits known 6 | row of its batch 32 | next in its bucket 32 |     and its watcher
 * </pre>
 */
public final class Watches {
  /** Stands for one batch of obligations. */
  public interface Watcher {
    /** Once this is false for a row, it stays so. */
    boolean wants(int row);

    /** Reads the row into the cache. The result means nothing. */
    long touch(int row);

    /** The run has events that are very likely to have the row's key. */
    void meet(int row, Run run);

    /** The same, once for each key that fits. Its rows in the run begin at {@code start}. */
    default void meet(int row, Run run, int start) {
      meet(row, run);
    }
  }

  private static final int SMALLEST = 16;
  private static final int MOST_BITS = 58;
  private static final int NONE = -1;

  private final long[] sought = new long[Prefetch.BUNCH];
  private final int[] cursors = new int[Prefetch.BUNCH];
  private final int[] starts = new int[Prefetch.BUNCH];
  private final IntArrayList hits = new IntArrayList();
  private final IntArrayList hitStarts = new IntArrayList();
  private long[] words = new long[0];
  private Watcher[] watchers = new Watcher[0];
  private int[] buckets = {NONE};
  private int expiredMet;
  private int size;

  public void add(long high, Watcher watcher, int row) {
    add(high, 0, watcher, row);
  }

  /** The same for a key of which so many first bits are known; 0 for all. */
  public void add(long high, int bits, Watcher watcher, int row) {
    int known = bits == 0 ? MOST_BITS : Math.min(bits, MOST_BITS);
    if (size == watchers.length || 1L << known < buckets.length) {
      rebuild(known);
    }
    link(high >>> -MOST_BITS << -MOST_BITS | known, watcher, row);
  }

  /** Has each watch meet the run once, if the run has its key. Returns how many did. */
  public int probe(Run run) {
    int met = 0;
    for (int start = 0; start < run.size() && size > 0; start += Prefetch.BUNCH) {
      findHits(run, start, Math.min(run.size(), start + Prefetch.BUNCH));
      long sum = 0;
      for (int i = 0; i < hits.size(); i++) {
        sum += watchers[hits.getInt(i)].touch(row(hits.getInt(i)));
      }
      Prefetch.keep(sum);
      for (int i = 0; i < hits.size(); i++) {
        met += meet(hits.getInt(i), run, hitStarts.getInt(i));
      }
    }
    if (expiredMet > size) {
      rebuild(MOST_BITS);
    }
    return met;
  }

  /** Has every watch meet the run, and returns how many there are. */
  public int meetAll(Run run) {
    rebuild(MOST_BITS);
    for (int watch = 0; watch < size; watch++) {
      watchers[watch].meet(row(watch), run);
    }
    return size;
  }

  /** Walks the chains of some rows side by side, so that their cache misses overlap. */
  private void findHits(Run run, int start, int end) {
    hits.clear();
    hitStarts.clear();
    int walking = 0;
    for (int row = start; row < end; row++) {
      sought[walking] = run.high(row);
      starts[walking] = row;
      cursors[walking] = buckets[bucket(run.high(row))];
      walking +=
          cursors[walking] != NONE && (row == 0 || !run.has(row - 1, run.high(row), run.low(row)))
              ? 1
              : 0;
    }
    while (walking > 0) {
      long sum = 0;
      for (int i = 0; i < walking; i++) {
        sum += words[2 * cursors[i]];
      }
      Prefetch.keep(sum);
      int going = 0;
      for (int i = 0; i < walking; i++) {
        int watch = cursors[i];
        if ((words[2 * watch] ^ sought[i]) >>> -words[2 * watch] == 0) {
          hits.add(watch);
          hitStarts.add(starts[i]);
        }
        sought[going] = sought[i];
        starts[going] = starts[i];
        cursors[going] = next(watch);
        going += next(watch) != NONE ? 1 : 0;
      }
      walking = going;
    }
  }

  private int meet(int watch, Run run, int start) {
    if (!watchers[watch].wants(row(watch))) {
      expiredMet++;
      return 0;
    }
    watchers[watch].meet(row(watch), run, start);
    return 1;
  }

  private void rebuild(int bitsOfNext) {
    int leastBits = Math.min(bitsOfNext, Integer.SIZE - 2);
    expiredMet = 0;
    int kept = 0;
    for (int watch = 0; watch < size; watch++) {
      if (watchers[watch].wants(row(watch))) {
        leastBits = Math.min(leastBits, (int) words[2 * watch] & (Long.SIZE - 1));
        words[2 * kept] = words[2 * watch];
        words[2 * kept + 1] = words[2 * watch + 1];
        watchers[kept++] = watchers[watch];
      }
    }
    int capacity = Math.max(SMALLEST, 4 * Integer.highestOneBit(kept));
    if (capacity != watchers.length) {
      words = Arrays.copyOf(words, 2 * capacity);
      watchers = Arrays.copyOf(watchers, capacity);
    }
    buckets = new int[Math.min(2 * capacity, 1 << leastBits)];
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
