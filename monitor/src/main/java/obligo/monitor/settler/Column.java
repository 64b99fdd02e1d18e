package obligo.monitor.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.model.Event;
import obligo.model.Prefetch;
import obligo.monitor.plan.KeyIndex;
import obligo.monitor.plan.Keys;

/**
 * The events of one type in one segment of epochs, in order. It only grows and is forgotten whole,
 * so its indexes never delete. A row is just its {@link KeptFields}, and no object: the collector
 * would have to copy each of those.
 */
final class Column {
  private static final int FIRST_ROWS = 4;

  private final KeptFields kept;
  private long[] words = {};
  private String[] texts = {};
  private int capacity;
  private int size;

  /** How many rows belong to epochs that have ended. */
  private int ended;

  private final List<Chains> indexes = new ArrayList<>();

  /** The epochs that have events, ascending, and the first row of each. */
  private final LongArrayList epochs = new LongArrayList();

  private final IntArrayList firstRows = new IntArrayList();

  Column(KeptFields kept, int expectedRows) {
    this.kept = kept;
    reserve(Math.max(FIRST_ROWS, expectedRows));
  }

  int size() {
    return size;
  }

  void add(Event event) {
    if (size == capacity) {
      reserve(size + size / 2);
    }
    int[] slots = kept.words();
    for (int i = 0; i < slots.length; i++) {
      words[size * slots.length + i] = event.words()[slots[i]];
    }
    slots = kept.texts();
    for (int i = 0; i < slots.length; i++) {
      texts[size * slots.length + i] = event.texts()[slots[i]];
    }
    size++;
  }

  /** The rows since the last call are those of this epoch. */
  void end(long epoch) {
    if (size > ended) {
      epochs.add(epoch);
      firstRows.add(ended);
      ended = size;
    }
  }

  /** An event to {@link #fill} with the fields that probes test. */
  Event blank() {
    return kept.blank();
  }

  long epoch(int row) {
    int[] firsts = firstRows.elements();
    int low = 0;
    for (int left = firstRows.size(); left > 1; left -= left >> 1) {
      low += (left >> 1) & ~((row - firsts[low + (left >> 1)]) >> 31); // No branch to mispredict.
    }
    return epochs.getLong(low);
  }

  void fill(Event blank, int row) {
    int[] slots = kept.words();
    for (int i = 0; i < slots.length; i++) {
      blank.words()[slots[i]] = words[row * slots.length + i];
    }
    slots = kept.texts();
    for (int i = 0; i < slots.length; i++) {
      blank.texts()[slots[i]] = texts[row * slots.length + i];
    }
  }

  private void reserve(int rows) {
    capacity = rows;
    words = Arrays.copyOf(words, Math.multiplyExact(rows, kept.words().length));
    texts = Arrays.copyOf(texts, Math.multiplyExact(rows, kept.texts().length));
  }

  /** The rows of these epochs, to be searched by this index. */
  Stretch stretch(KeyIndex index, long first, long last) {
    return new Stretch(chains(index), firstRowFrom(first), firstRowFrom(last + 1));
  }

  /** Brings up to date the indexes that have been used. */
  synchronized void index() {
    indexes.forEach(Chains::catchUp);
  }

  private int firstRowFrom(long epoch) {
    if (epoch > epochs.topLong()) {
      return size;
    }
    // Exact unless some epochs had no events, and then it is too far on.
    int guess = Math.clamp(epoch - epochs.getLong(0), 0, epochs.size() - 1);
    if (guess == 0 || epochs.getLong(guess - 1) < epoch) {
      return firstRows.getInt(guess);
    }
    int found = Arrays.binarySearch(epochs.elements(), 0, guess, epoch);
    return firstRows.getInt(found >= 0 ? found : -found - 1);
  }

  /**
   * An index is built when it is first used, and brought up to date whenever it is. It then stays
   * as it is until the next epoch, so shards can search it with no lock.
   */
  private synchronized Chains chains(KeyIndex index) {
    for (int i = 0; i < indexes.size(); i++) {
      Chains chains = indexes.get(i);
      if (chains.index.id() == index.id()) {
        chains.catchUp();
        return chains;
      }
    }
    indexes.add(new Chains(index));
    return chains(index);
  }

  /** The rows from {@code start} up to {@code end}. */
  record Stretch(Chains chains, int start, int end) {
    /**
     * A bit for each of up to 64 watches, set if it is worth a search: the newest row of its bucket
     * is in the stretch, and either has its hash or leads to another that is.
     */
    long sift(List<Watch> alike, int from) {
      int count = Math.min(Long.SIZE, alike.size() - from);
      if (start >= end || spareBits(alike.getFirst()) > 0) {
        return start >= end ? 0 : -1L >>> -count;
      }
      long sum = 0;
      for (int i = 0; i < count; i++) {
        sum += chains.newestFor(alike.get(from + i));
      }
      // No branches, so that all the links are waited for at once.
      int unknownBits =
          Math.max(Integer.SIZE, Watch.WHOLE - alike.getFirst().asked.fingerprintBits());
      long hopeful = 0;
      for (int i = 0; i < count; i++) {
        Watch watch = alike.get(from + i);
        int row = chains.newestFor(watch);
        long link = chains.links[Math.max(row, start)];
        long isAlike = (((link ^ watch.keyHash) >>> unknownBits) - 1) >>> 63;
        hopeful |= ((start - 1 - row) >>> 31 & (isAlike | (start - (int) link) >>> 31)) << i;
      }
      for (long left = hopeful; left != 0; left &= left - 1) {
        sum += chains.prefetch(alike.get(from + Long.numberOfTrailingZeros(left)), start);
      }
      Prefetch.keep(sum);
      return hopeful;
    }

    /**
     * Leaves in {@code rows}, newest first, those whose hash begins as the watch's does.
     *
     * @return how many rows of that hash it has passed. It gives up when that is more than {@code
     *     most}
     */
    long find(Watch watch, IntArrayList rows, long most) {
      rows.clear();
      long passed = 0;
      int spareBits = spareBits(watch);
      int firstBucket = chains.bucket(watch.keyHash) >>> spareBits << spareBits;
      for (int bucket = firstBucket; bucket < firstBucket + (1 << spareBits); bucket++) {
        for (int row = chains.newest[bucket] - 1; row >= start; row = chains.older(row)) {
          if (watch.mayHaveKeyStarting(chains.links[row])) {
            if (++passed > most) {
              return passed;
            }
            if (row < end) {
              rows.add(row);
            }
          }
        }
      }
      if (spareBits > 0) {
        rows.unstableSort((left, right) -> Integer.compare(right, left));
      }
      return passed;
    }

    /** By how many bits a fingerprint falls short of naming a bucket. */
    private int spareBits(Watch watch) {
      return Math.max(0, chains.bucketBits() - watch.asked.fingerprintBits());
    }
  }

  /** Rows are stored plus one, so that 0 ends a chain. */
  final class Chains {
    final KeyIndex index;

    /** For each row, the leading half of its hash, and then the next older row of its bucket. */
    long[] links = {};

    int[] newest = {};
    int hashed;
    int linked;

    Chains(KeyIndex index) {
      this.index = index;
    }

    void catchUp() {
      if (size > links.length) {
        links = Arrays.copyOf(links, capacity);
        newest = new int[2 * Integer.highestOneBit(capacity)];
        linked = 0;
      }
      if (hashed < size) {
        Event scratch = kept.blank();
        for (; hashed < size; hashed++) {
          fill(scratch, hashed);
          links[hashed] = Keys.hash(scratch, index.fields());
        }
      }
      for (; linked < size; linked++) {
        int bucket = bucket(links[linked]);
        links[linked] = (links[linked] & -1L << Integer.SIZE) | newest[bucket];
        newest[bucket] = linked + 1;
      }
    }

    int newestFor(Watch watch) {
      return newest[bucket(watch.keyHash)] - 1;
    }

    /** Reads what a search that has found a first row will next: see {@link Prefetch}. */
    long prefetch(Watch watch, int start) {
      int row = newestFor(watch);
      return links[Math.max(older(row), start)]
          + (words.length == 0 ? 0 : words[row * kept.words().length]);
    }

    int older(int row) {
      return (int) links[row] - 1;
    }

    int bucket(long hash) {
      return (int) (hash >>> (Long.SIZE - bucketBits()));
    }

    int bucketBits() {
      return Integer.numberOfTrailingZeros(newest.length);
    }
  }
}
