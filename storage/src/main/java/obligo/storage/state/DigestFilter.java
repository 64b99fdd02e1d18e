package obligo.storage.state;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A Bloom filter for digests, which it mixes, since those of serial numbers are close. Each sets a
 * few bits of one word, so a question costs one miss of the cache. One thread adds. Another may ask
 * meanwhile, since bits are only ever set.
 */
final class DigestFilter {
  private static final int LEAST_WORDS = 1 << 13;

  /** 128 MiB. With 100 million digests, it lets 2% of the absent ones through. */
  private static final int MOST_WORDS = 1 << 24;

  private static final int DIGESTS_A_WORD_WHEN_NEW = 2;
  private static final int DIGESTS_A_WORD_WHEN_FULL = 6;
  private static final int BITS_A_DIGEST = 5;
  private static final int PLACE_BITS = 6;

  private final long[] words;
  private final long capacity;
  private long added;

  /** With room for three times so many, or for twice if the filter is at its largest. */
  DigestFilter(long digests) {
    words = new long[Math.clamp(digests / DIGESTS_A_WORD_WHEN_NEW, LEAST_WORDS, MOST_WORDS)];
    capacity = Math.max(2 * digests, (long) DIGESTS_A_WORD_WHEN_FULL * words.length);
  }

  void add(long digest) {
    long mixed = HashCommon.murmurHash3(digest);
    words[wordOf(mixed)] |= bitsOf(mixed);
    added++;
  }

  boolean mayHave(long digest) {
    long mixed = HashCommon.murmurHash3(digest);
    return (~words[wordOf(mixed)] & bitsOf(mixed)) == 0;
  }

  long added() {
    return added;
  }

  /** A filter forgets nothing, so a full one is replaced by one of the rows that are left. */
  boolean isFull() {
    return added > capacity;
  }

  private int wordOf(long digest) {
    return (int) Math.unsignedMultiplyHigh(digest, words.length);
  }

  private static long bitsOf(long digest) {
    long bits = 0;
    for (int i = 0; i < BITS_A_DIGEST; i++) {
      bits |= 1L << (digest >>> (PLACE_BITS * i));
    }
    return bits;
  }
}
