package obligo.monitor.router;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Fingerprints of up to 32 bits, each with a payload. Two match if the shorter begins the longer.
 * Entries are only added: an owner that wants some gone builds a new table.
 */
final class FingerprintTable {
  private static final int NONE = -1;
  private static final int PAYLOAD_SHIFT = 6;

  /** For each entry: fingerprint:32 next:32, then payload:58 length:6. */
  private long[] entries = new long[8];

  private int[] buckets = {NONE, NONE};
  private int bucketBits = 1;
  private int shortest = Integer.SIZE;
  private int size;

  int size() {
    return size;
  }

  /** The fingerprint is the first {@code bits} of the digest. */
  void add(long digest, int bits, long payload) {
    if (2 * size == entries.length) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
    }
    entries[2 * size] = digest & -1L << Integer.SIZE;
    entries[2 * size + 1] = payload << PAYLOAD_SHIFT | bits;
    shortest = Math.min(shortest, bits);
    size++;
    if (bucketBits > shortest || (size > buckets.length && bucketBits < shortest)) {
      bucketBits = Math.min(shortest, bucketBits + 2);
      buckets = new int[1 << bucketBits];
      Arrays.fill(buckets, NONE);
      for (int entry = 0; entry < size; entry++) {
        link(entry);
      }
    } else {
      link(size - 1);
    }
  }

  /** Gives the payload of each entry that matches. */
  void forEachMatch(long digest, int bits, LongConsumer visitor) {
    int spread = Math.max(0, bucketBits - bits);
    int first = (int) (digest >>> (Long.SIZE - bucketBits)) >>> spread << spread;
    for (int bucket = first; bucket < first + (1 << spread); bucket++) {
      for (int entry = buckets[bucket]; entry != NONE; entry = (int) entries[2 * entry]) {
        long second = entries[2 * entry + 1];
        int shared = Math.min(bits, (int) second & (1 << PAYLOAD_SHIFT) - 1);
        if ((entries[2 * entry] ^ digest) >>> (Long.SIZE - shared) == 0) {
          visitor.accept(second >>> PAYLOAD_SHIFT);
        }
      }
    }
  }

  private void link(int entry) {
    int bucket = (int) (entries[2 * entry] >>> (Long.SIZE - bucketBits));
    entries[2 * entry] =
        (entries[2 * entry] & (-1L << Integer.SIZE)) | Integer.toUnsignedLong(buckets[bucket]);
    buckets[bucket] = entry;
  }
}
