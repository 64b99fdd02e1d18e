package obligo.engine.settler;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import obligo.model.Prefetch;

/**
 * The bundles that wait for new epochs, in a hash table by the first bits of their keys. Each is a
 * <b>watch</b>, and they are numbered in the order in which they came. None is ever looked for in
 * order to remove it: those that have expired are dropped together.
 *
 * <pre>
 * watch | up to 31 first bits, and a 1 | earlier in its bucket | last epoch, from the base | row |
 * </pre>
 */
final class WatchTable {
  private static final int TAG = 0;
  private static final int EARLIER = 1;
  private static final int UNTIL = 2;
  private static final int ROW = 3;
  private static final int WIDTH = 4;

  private static final int SMALLEST = 16;
  private static final int MOST_BITS = Integer.SIZE - 1;
  private static final int NEVER = Integer.MAX_VALUE;

  // The keys that are about to be sought. A cursor is a watch plus one, as in a bucket.
  private final int[] sought = new int[Prefetch.BUNCH];
  private final int[] names = new int[Prefetch.BUNCH];
  private final int[] cursors = new int[Prefetch.BUNCH];
  private int seeking;

  private LongArrayList hits = new LongArrayList();
  private int[] cells = {};
  private Join.Member[] members = {};
  private int[] buckets = new int[1];
  private int size;
  private int linked;
  private int leastBits = MOST_BITS;
  private long base;

  /** The epoch of the keys that are being sought, from the base. */
  private int now;

  private long expiredMet;

  /** Adds a watch for a key of which so many first bits are known; 0 for all. */
  void add(long high, int bits, long lastEpoch, Join.Member member, int row) {
    if (size == members.length) {
      dropExpired();
    }
    int known = bits == 0 ? MOST_BITS : Math.min(bits, MOST_BITS);
    leastBits = Math.min(leastBits, known);
    cells[size * WIDTH + TAG] = ((int) (high >>> -known) << 1 | 1) << (MOST_BITS - known);
    cells[size * WIDTH + UNTIL] = Math.clamp(lastEpoch - base, -1, NEVER);
    cells[size * WIDTH + ROW] = row;
    members[size++] = member;
  }

  /** Begins to seek the keys of an epoch. It may number the watches anew. */
  void begin(long epoch) {
    if (expiredMet > 8L * size || epoch - base > NEVER / 2 || (1L << leastBits) < buckets.length) {
      dropExpired(epoch);
    }
    now = (int) (epoch - base);
    hits = hits.size() > members.length ? new LongArrayList() : hits;
    hits.clear();
    while (linked < size) {
      int end = Math.min(size, linked + Prefetch.BUNCH);
      long sum = 0;
      for (int watch = linked; watch < end; watch++) {
        sum += buckets[bucketOf(cells[watch * WIDTH + TAG])];
      }
      Prefetch.keep(sum);
      while (linked < end) {
        int bucket = bucketOf(cells[linked * WIDTH + TAG]);
        cells[linked * WIDTH + EARLIER] = buckets[bucket];
        buckets[bucket] = ++linked;
      }
    }
  }

  /** Seeks a key, which its hits will call by a name that is not negative. */
  void seek(long high, int name) {
    sought[seeking] = (int) (high >>> Integer.SIZE);
    names[seeking++] = name;
    if (seeking == Prefetch.BUNCH) {
      walkChains();
    }
  }

  /** Each is a watch in its high half, and a key that is likely to fit in its low half. Sorted. */
  LongArrayList hits() {
    walkChains();
    Arrays.sort(hits.elements(), 0, hits.size());
    return hits;
  }

  Join.Member member(int watch) {
    return members[watch];
  }

  int row(int watch) {
    return cells[watch * WIDTH + ROW];
  }

  void expire(int watch) {
    cells[watch * WIDTH + UNTIL] = -1;
  }

  /** It takes them side by side, so that their cache misses overlap. */
  private void walkChains() {
    for (int i = 0; i < seeking; i++) {
      cursors[i] = buckets[bucketOf(sought[i])];
    }
    for (dropEndedChains(); seeking > 0; dropEndedChains()) {
      long sum = 0;
      for (int i = 0; i < seeking; i++) {
        sum += cells[(cursors[i] - 1) * WIDTH + EARLIER];
      }
      Prefetch.keep(sum);
      for (int i = 0; i < seeking; i++) {
        int watch = cursors[i] - 1;
        int tag = cells[watch * WIDTH + TAG];
        if (cells[watch * WIDTH + UNTIL] < now) {
          expiredMet++;
        } else if (((tag ^ sought[i]) & (tag ^ -tag)) == 0) {
          hits.add((long) watch << Integer.SIZE | names[i]);
        }
        cursors[i] = cells[watch * WIDTH + EARLIER];
      }
    }
  }

  private void dropEndedChains() {
    int kept = 0;
    for (int i = 0; i < seeking; i++) {
      int cursor = cursors[i];
      sought[kept] = sought[i];
      names[kept] = names[i];
      cursors[kept] = cursor;
      kept += Integer.signum(cursor);
    }
    seeking = kept;
  }

  void dropExpired() {
    dropExpired(base + now);
  }

  /** Keeps the watches that want this epoch or a later one, which becomes the base. */
  private void dropExpired(long epoch) {
    int kept = 0;
    leastBits = MOST_BITS;
    for (int watch = 0; watch < size; watch++) {
      int until = cells[watch * WIDTH + UNTIL];
      if ((until == NEVER || until >= epoch - base) && !members[watch].hasLeft()) {
        int tag = cells[watch * WIDTH + TAG];
        leastBits = Math.min(leastBits, MOST_BITS - Integer.numberOfTrailingZeros(tag));
        cells[kept * WIDTH + TAG] = tag;
        cells[kept * WIDTH + UNTIL] = until == NEVER ? NEVER : (int) (until - (epoch - base));
        cells[kept * WIDTH + ROW] = row(watch);
        members[kept++] = members[watch];
      }
    }
    Arrays.fill(members, kept, size, null);
    int capacity = Math.max(SMALLEST, 3 * kept);
    if ((size == members.length && capacity > size) || capacity < members.length / 2) {
      cells = Arrays.copyOf(cells, (capacity + kept / 2) * WIDTH);
      members = Arrays.copyOf(members, capacity + kept / 2);
    }
    buckets = new int[(int) Math.min(2L * Integer.highestOneBit(members.length), 1L << leastBits)];
    size = kept;
    linked = 0;
    base = epoch;
    now = 0;
    expiredMet = 0;
  }

  private int bucketOf(int firstBits) {
    return (int) ((Integer.toUnsignedLong(firstBits) * buckets.length) >>> Integer.SIZE);
  }
}
