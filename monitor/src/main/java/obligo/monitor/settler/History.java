package obligo.monitor.settler;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import obligo.model.Prefetch;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.plan.Digests;
import obligo.monitor.plan.Index;

/**
 * A run of one node's epochs in one index, as a ring of words in the order of the events. A hash
 * table on the first bits of each key's digest chains the events from the newest to the oldest.
 *
 * <pre>
 * entry = digest-high  digest-low:32 previous-entry:32  epoch  row...
 * </pre>
 */
final class History {
  private static final int HEAD = 3;
  private static final int LEAST_CAPACITY = 16;

  private final Index index;
  private final Digests digests;
  private final int stride;

  private long[] words;
  private int[] buckets;
  private int bucketBits;

  // Entries are numbered as they come. The numbers wrap round, so only differences are compared.
  private int oldest;
  private int end;

  private long first;
  private long next;

  /** It may be dropped once this epoch is long past. */
  long wantedThrough;

  /** No watch wants the events of a later epoch than this. */
  long watchedThrough = -1;

  History(Index index, Digests digests, long first) {
    this.index = index;
    this.digests = digests;
    this.stride = HEAD + index.rowWidth();

    this.first = first;
    this.next = first;
    words = new long[0];
    buckets = new int[0];
    resize(LEAST_CAPACITY);
  }

  Index index() {
    return index;
  }

  /** It holds every event from this epoch up to, but not including, {@link #next}. */
  long first() {
    return first;
  }

  long next() {
    return next;
  }

  int size() {
    return end - oldest;
  }

  /** The least that so many entries take. */
  static long bytesFor(Index index, long entries) {
    return entries * (Long.BYTES * (HEAD + index.rowWidth()) + Integer.BYTES);
  }

  long bytes() {
    return (long) Long.BYTES * words.length + (long) Integer.BYTES * buckets.length;
  }

  /** Forgets at least the older half of its entries, and gives up their room. */
  void halve() {
    forgetBefore(firstWithin(size() / 2));
    resize(Math.max(LEAST_CAPACITY, HashCommon.nextPowerOfTwo(size())));
  }

  /** Takes the next epoch. Its entries are those from the former {@link #end} on. */
  void append(EventsByType epoch) {
    int count = epoch.places(index.type()).size();
    if (size() + count > buckets.length) {
      resize(HashCommon.nextPowerOfTwo(size() + count));
    }
    long[] keys = new long[Math.min(count, Prefetch.BUNCH) * index.keyWidth()];
    for (int done = 0; done < count; ) {
      int beforeWrap = buckets.length - (end & (buckets.length - 1));
      int more = Math.min(Math.min(count - done, Prefetch.BUNCH), beforeWrap);
      add(epoch, done, more, keys);
      done += more;
    }
    next = epoch.batch().through() + 1;
  }

  /** Takes the epochs just before its first. Its own entries keep their numbers. */
  void prepend(History past) {
    moveTo(Math.max(buckets.length, HashCommon.nextPowerOfTwo(size() + past.size())));
    for (int entry = past.end; entry != past.oldest; ) {
      System.arraycopy(past.words, past.at(--entry), words, at(--oldest), stride);
    }
    first = Math.min(first, past.first);
    linkAll();
  }

  /** Goes on from a later epoch, since the journal no longer has the next. */
  void skipTo(long epoch) {
    forgetBefore(epoch);
    first = epoch;
    next = epoch;
  }

  void forgetBefore(long epoch) {
    oldest = firstEntryFrom(epoch);
    first = Math.clamp(epoch, first, next);
    if (buckets.length > LEAST_CAPACITY && size() < buckets.length / 8) {
      resize(buckets.length / 2);
    }
  }

  /** The first epoch that it could keep if it held no more than so many entries. */
  long firstWithin(int entries) {
    return size() <= entries ? first : epoch(end - entries - 1) + 1;
  }

  /** The oldest entry that is not before this epoch, or else {@link #end}. */
  int firstEntryFrom(long epoch) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (epoch(oldest + middle) < epoch) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return oldest + low;
  }

  /** The number that the next entry will have. */
  int end() {
    return end;
  }

  long high(int entry) {
    return words[at(entry)];
  }

  int low(int entry) {
    return (int) (words[at(entry) + 1] >>> Integer.SIZE);
  }

  long epoch(int entry) {
    return words[at(entry) + 2];
  }

  long[] rows() {
    return words;
  }

  int rowAt(int entry) {
    return at(entry) + HEAD;
  }

  /** Reads what {@link #find} will read first: see {@link Prefetch}. */
  long prefetch(long keyHigh) {
    return epoch(buckets[bucketOf(keyHigh)]);
  }

  /**
   * Lists an obligation's events in these epochs, from the newest back, and stops at {@code most}.
   * A fingerprint is bound to the first key that it meets.
   *
   * @return how many had its key, including those that failed its tests
   */
  int find(IncomingObligation asked, long from, long to, int most, IntArrayList found) {
    found.clear();
    int withKey = 0;
    int spread = Math.max(0, bucketBits - asked.keyBits());
    int firstBucket = bucketOf(asked.keyHigh()) >>> spread << spread;
    for (int bucket = firstBucket; bucket < firstBucket + (1 << spread) && withKey == 0; bucket++) {
      int entry = buckets[bucket];
      for (;
          isHeld(entry) && epoch(entry) >= from && found.size() < most;
          entry = previous(entry)) {
        if (epoch(entry) <= to && asked.mayHaveKey(high(entry), low(entry))) {
          asked.bindTo(high(entry), low(entry));
          withKey++;
          if (asked.accepts(words, rowAt(entry))) {
            found.add(entry);
          }
        }
      }
    }
    return withKey;
  }

  /** Works in short loops, so that the processor can wait for many cache lines at once. */
  private void add(EventsByType epoch, int from, int count, long[] keys) {
    int width = index.keyWidth();
    epoch.putRows(index.type(), index.key(), from, from + count, keys, 0, width);
    epoch.putRows(index.type(), index.values(), from, from + count, words, rowAt(end), stride);
    for (int i = 0; i < count; i++) {
      int start = at(end + i);
      words[start] = digests.high(keys, i * width, width);
      words[start + 1] = (long) digests.low(keys, i * width, width) << Integer.SIZE;
      words[start + 2] = epoch.batch().epoch();
    }
    long read = 0;
    for (int i = 0; i < count; i++) {
      read += buckets[bucketOf(high(end + i))];
    }
    Prefetch.keep(read);
    for (int i = 0; i < count; i++) {
      link(end++);
    }
  }

  private void link(int entry) {
    int start = at(entry);
    int bucket = bucketOf(words[start]);
    boolean hasOlder = Integer.compareUnsigned(buckets[bucket] - oldest, entry - oldest) < 0;
    int older = hasOlder ? buckets[bucket] : oldest - 1;
    words[start + 1] = (words[start + 1] & (-1L << Integer.SIZE)) | Integer.toUnsignedLong(older);
    buckets[bucket] = entry;
  }

  private void resize(int capacity) {
    moveTo(capacity);
    linkAll();
  }

  private void moveTo(int capacity) {
    long[] old = words;
    int oldMask = buckets.length - 1;
    words = new long[Math.multiplyExact(capacity, stride)];
    buckets = new int[capacity];
    bucketBits = Integer.numberOfTrailingZeros(capacity);
    for (int entry = oldest; entry != end; entry++) {
      System.arraycopy(old, (entry & oldMask) * stride, words, at(entry), stride);
    }
  }

  private void linkAll() {
    Arrays.fill(buckets, oldest - 1);
    for (int entry = oldest; entry != end; entry++) {
      link(entry);
    }
  }

  private int previous(int entry) {
    return (int) words[at(entry) + 1];
  }

  boolean isHeld(int entry) {
    return Integer.compareUnsigned(entry - oldest, size()) < 0;
  }

  private int bucketOf(long high) {
    return (int) (high >>> (Long.SIZE - bucketBits));
  }

  private int at(int entry) {
    return (entry & (buckets.length - 1)) * stride;
  }
}
