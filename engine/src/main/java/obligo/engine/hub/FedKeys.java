package obligo.engine.hub;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The keys that members have fed, numbered in the order in which they came. Each <b>entry</b> names
 * the last one before it that has its hash. So the oldest are forgotten without being touched, and
 * a search of recent epochs stops at the first entry that is too old.
 *
 * <pre>
 * entry | key, high 64 | key, low 32 | earlier entry 32 | epoch 64 | node 24 | bits 8 | count 32 |
 * </pre>
 *
 * <p>An entry is named by its number's low half. After 2^32 more, an unused name can lead into
 * another chain, which only has other keys.
 */
final class FedKeys {
  private static final int WIDTH = 4;
  private static final int LOW = 1;
  private static final int EPOCH = 2;
  private static final int NODE = 3;

  private static final int CHUNK_BITS = 7;
  private static final int CHUNK = 1 << CHUNK_BITS;
  static final int ENTRY_BYTES = WIDTH * Long.BYTES + Integer.BYTES;
  private static final long[] NO_CHUNK = {};

  /** A ring. Each chunk ends with the last epoch of its entries. */
  private long[][] chunks = {NO_CHUNK};

  private int[] newestOfHash = new int[CHUNK];

  /** Each epoch that was later than all before it, and its first entry. */
  private final LongArrayList newEpochs = new LongArrayList();

  private final LongArrayList firstEntries = new LongArrayList();
  private long newestEpoch = -1;

  // No entry has the number 0.
  private long first = CHUNK;
  private long linked = CHUNK;
  private long end = CHUNK;

  /** So many first {@code bits} tell the key from the others that its node has in the epoch. */
  void add(long high, int low, long epoch, int node, int bits, int count) {
    if (offset(end) == 0) {
      addChunk();
    }
    if (epoch > newestEpoch) {
      newestEpoch = epoch;
      newEpochs.add(epoch);
      firstEntries.add(end);
    }
    long[] chunk = chunkOf(end);
    int at = offset(end++);
    chunk[at] = high;
    chunk[at + LOW] = (long) low << Integer.SIZE;
    chunk[at + EPOCH] = epoch;
    chunk[at + NODE] = ((long) node << Byte.SIZE | bits) << Integer.SIZE | count;
    chunk[CHUNK * WIDTH] = Math.max(chunk[CHUNK * WIDTH], epoch);
  }

  /** The entries from this one on are new, and no search finds them yet. */
  long linked() {
    return linked;
  }

  long end() {
    return end;
  }

  void link() {
    long size = end - first;
    if (size > 2L * newestOfHash.length || 16 * Math.max(size, CHUNK) < newestOfHash.length) {
      newestOfHash = new int[(int) Long.highestOneBit(Math.max(2 * size, CHUNK))];
      linked = first;
    }
    for (long entry = linked; entry < end; entry++) {
      long[] chunk = chunkOf(entry);
      int at = offset(entry);
      int hash = hashOf(chunk[at]);
      long low = chunk[at + LOW] & -1L << Integer.SIZE;
      chunk[at + LOW] = low | Integer.toUnsignedLong(newestOfHash[hash]);
      newestOfHash[hash] = (int) entry;
    }
    linked = end;
  }

  /** No entry before this one has this epoch or a later one. */
  long firstOf(long epoch) {
    int found = Arrays.binarySearch(newEpochs.elements(), 0, newEpochs.size(), epoch);
    int at = found >= 0 ? found : -found - 1;
    return at == newEpochs.size() ? end : Math.max(first, firstEntries.getLong(at));
  }

  /** The newest entry that may have this key. It is an error to read one that is forgotten. */
  long newestLike(long high) {
    return named(newestOfHash[hashOf(high)], linked);
  }

  long earlier(long entry) {
    return named((int) word(entry, LOW), entry);
  }

  long high(long entry) {
    return word(entry, 0);
  }

  int low(long entry) {
    return (int) (word(entry, LOW) >>> Integer.SIZE);
  }

  long epoch(long entry) {
    return word(entry, EPOCH);
  }

  int node(long entry) {
    return (int) (word(entry, NODE) >>> (Integer.SIZE + Byte.SIZE));
  }

  int bits(long entry) {
    return (byte) (word(entry, NODE) >>> Integer.SIZE);
  }

  int count(long entry) {
    return (int) word(entry, NODE);
  }

  long bytes() {
    return (end - first) * ENTRY_BYTES;
  }

  /** See {@link Rendezvous.Store#trim}. The chunk that is being filled stays. */
  long trim(long keepFrom, long mostBytes) {
    long kept = 0;
    while (first + CHUNK <= linked
        && (bytes() > mostBytes || chunkOf(first)[CHUNK * WIDTH] < keepFrom)) {
      kept = Math.max(kept, chunkOf(first)[CHUNK * WIDTH] + 1);
      chunks[placeOf(first, chunks.length)] = NO_CHUNK;
      first += CHUNK;
    }
    int passed = 0;
    while (passed + 1 < firstEntries.size() && firstEntries.getLong(passed + 1) <= first) {
      passed++;
    }
    newEpochs.removeElements(0, passed);
    firstEntries.removeElements(0, passed);
    return kept;
  }

  /** The last entry before another that has this name. */
  private static long named(int name, long later) {
    return later - 1 - Integer.toUnsignedLong((int) later - 1 - name);
  }

  private void addChunk() {
    if ((end - first) >>> CHUNK_BITS == chunks.length) {
      long[][] more = new long[2 * chunks.length][];
      for (long entry = first; entry < end; entry += CHUNK) {
        more[placeOf(entry, more.length)] = chunkOf(entry);
      }
      chunks = more;
    }
    chunks[placeOf(end, chunks.length)] = new long[CHUNK * WIDTH + 1];
  }

  private long word(long entry, int word) {
    return chunkOf(entry)[offset(entry) + word];
  }

  private long[] chunkOf(long entry) {
    return chunks[placeOf(entry, chunks.length)];
  }

  private int hashOf(long high) {
    return (int) high & (newestOfHash.length - 1);
  }

  private static int placeOf(long entry, int ringSize) {
    return (int) (entry >>> CHUNK_BITS) & (ringSize - 1);
  }

  private static int offset(long entry) {
    return ((int) entry & (CHUNK - 1)) * WIDTH;
  }
}
