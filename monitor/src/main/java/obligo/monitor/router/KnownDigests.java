package obligo.monitor.router;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import obligo.monitor.obligation.Fetch;

/**
 * The whole digests that a router has lately seen. Several events mostly share a key, and only the
 * first need spell its digest out. For the others the router guesses, and their node checks.
 */
final class KnownDigests {

  private static final int FIRST_SIZE_BITS = 14;
  private static final double FIRST_SPARE_BITS = 6;
  private static final double LEAST_SPARE_BITS = 3;
  private static final double MOST_SPARE_BITS = 12;

  /** The spare bits are steered so that about one reply in so many has a wrong guess. */
  private static final double REPLIES_A_WRONG_GUESS = 120;

  private static final int REVIEWS_A_GENERATION = 2;
  private static final int MOST_A_GENERATION = 1 << 19;

  private final IntArrayList found = new IntArrayList();

  private FingerprintTable newer = new FingerprintTable(1, 0);
  private FingerprintTable older = newer;
  private int reviews;
  private double spareBits = FIRST_SPARE_BITS;
  private int replies;
  private int wrongReplies;
  private double sizeBits = FIRST_SIZE_BITS;

  /**
   * How long fingerprints must be, for the guesses among so many of them to be mostly all right.
   */
  double guessingBits(double keys) {
    return sizeBits + spareBits + log2(1 + keys);
  }

  /** Notes the check of a reply that had guesses. */
  void checked(boolean passed) {
    replies++;
    wrongReplies += passed ? 0 : 1;
  }

  void add(long high, int low) {
    newer.find(high, Long.SIZE, found);
    if (found.isEmpty()) {
      newer.setWord(newer.add(high, Long.SIZE, 0), 0, low);
      if (newer.size() >= MOST_A_GENERATION) {
        rotate();
      }
    }
  }

  long bytes() {
    return newer.bytes() + older.bytes();
  }

  long prefetch(long high) {
    return newer.prefetch(high) + older.prefetch(high);
  }

  boolean has(long high, int bits) {
    newer.find(high, bits, found);
    if (found.isEmpty()) {
      older.find(high, bits, found);
    }
    return !found.isEmpty();
  }

  /** Completes the fingerprint in a fetch, if exactly one recent digest fits it. */
  boolean guess(Fetch fetch) {

    FingerprintTable table = newer;
    table.find(fetch.high, fetch.fedBits, found);
    boolean isOld = found.isEmpty();
    if (isOld) {
      table = older;
      table.find(fetch.high, fetch.fedBits, found);
    }
    if (found.size() != 1) {
      return false;
    }
    fetch.high = table.digest(found.getInt(0));
    fetch.low = (int) table.word(found.getInt(0), 0);
    if (isOld) {
      add(fetch.high, fetch.low);
    }
    return true;
  }

  /** Forgets old digests now and then, and revises the spare bits. */
  void review() {
    double excess = log2((wrongReplies + 1) / (replies / REPLIES_A_WRONG_GUESS + 1));
    spareBits = Math.clamp(spareBits + excess / 2, LEAST_SPARE_BITS, MOST_SPARE_BITS);
    replies = 0;
    wrongReplies = 0;
    if (++reviews >= REVIEWS_A_GENERATION) {
      rotate();
    }
  }

  private void rotate() {
    sizeBits = log2(16 + 1.5 * newer.size());
    older = newer;
    newer = new FingerprintTable(1, older.size() + older.size() / 8);
    reviews = 0;
  }

  static double log2(double value) {
    return Math.log(value) / Math.log(2);
  }
}
