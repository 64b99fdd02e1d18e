package obligo.monitor.router;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * A multimap from the first bits of digests to a few words. Two keys match if the shorter begins
 * the longer. Entries are numbered from 0, and only added: an owner that wants some gone builds a
 * new table.
 *
 * <pre>
 * entry = digest  bits:8 tag:24 next:32  word...
 * </pre>
 */
final class FingerprintTable {
  private static final int NONE = -1;
  private static final int HEAD = 2;
  private static final int BITS_SHIFT = 56;
  private static final int TAG_MASK = 0xFF_FFFF;

  private final int stride;
  private long[] entries;
  private int[] buckets;
  private int bucketBits;
  private int shortest = Integer.SIZE - 2;
  private int size;

  /** Each entry will have so many words, and it has room for so many entries at first. */
  FingerprintTable(int words, int capacity) {
    stride = HEAD + words;
    entries = new long[Math.max(2, capacity) * stride];
    bucketBits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, capacity));
    buckets = new int[1 << bucketBits];
    Arrays.fill(buckets, NONE);
  }

  int size() {
    return size;
  }

  long bytes() {
    return (long) Long.BYTES * entries.length + (long) Integer.BYTES * buckets.length;
  }

  /** Adds an entry whose key is the first {@code bits} of a digest, and returns its number. */
  int add(long digest, int bits, int tag) {
    if (stride * size == entries.length) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
    }
    int entry = size++;
    entries[stride * entry] = digest;
    entries[stride * entry + 1] = (long) bits << BITS_SHIFT | (long) tag << Integer.SIZE;
    shortest = Math.min(shortest, bits);
    if (bucketBits > shortest || (size > buckets.length && bucketBits < shortest)) {
      bucketBits = Math.min(shortest, bucketBits + 2);
      buckets = new int[1 << bucketBits];
      Arrays.fill(buckets, NONE);
      for (int each = 0; each < entry; each++) {
        link(each);
      }
    }
    link(entry);
    return entry;
  }

  /** Makes an entry's key longer. It must begin as it did. */
  void lengthen(int entry, long digest, int bits) {
    entries[stride * entry] = digest;
    entries[stride * entry + 1] += (long) (bits - bits(entry)) << BITS_SHIFT;
  }

  long digest(int entry) {
    return entries[stride * entry];
  }

  int bits(int entry) {
    return (int) (entries[stride * entry + 1] >>> BITS_SHIFT);
  }

  int tag(int entry) {
    return (int) (entries[stride * entry + 1] >>> Integer.SIZE) & TAG_MASK;
  }

  long word(int entry, int position) {
    return entries[stride * entry + HEAD + position];
  }

  void setWord(int entry, int position, long value) {
    entries[stride * entry + HEAD + position] = value;
  }

  /** Replaces the contents of a list with the entries that match, as far as 64 bits can tell. */
  void find(long digest, int bits, IntArrayList found) {
    found.clear();
    int spread = Math.max(0, bucketBits - bits);
    int first = bucketOf(digest) >>> spread << spread;
    for (int bucket = first; bucket < first + (1 << spread); bucket++) {
      for (int entry = buckets[bucket]; entry != NONE; entry = (int) entries[stride * entry + 1]) {
        int shared = Math.min(Long.SIZE, Math.min(bits, bits(entry)));
        if ((digest(entry) ^ digest) >>> (Long.SIZE - shared) == 0) {
          found.add(entry);
        }
      }
    }
  }

  /** Reads the start of what a search will: see {@link obligo.model.Prefetch}. */
  long prefetch(long digest) {
    return entries[stride * Math.max(0, buckets[bucketOf(digest)])];
  }

  private int bucketOf(long digest) {
    return (int) (digest >>> (Long.SIZE - bucketBits));
  }

  private void link(int entry) {
    int bucket = bucketOf(digest(entry));
    int at = stride * entry + 1;
    entries[at] = (entries[at] & (-1L << Integer.SIZE)) | Integer.toUnsignedLong(buckets[bucket]);
    buckets[bucket] = entry;
  }
}
