package obligo.verdicts.pending;

import java.util.Arrays;

/**
 * Rows of bits in plain arrays, which unlike a {@code BitSet} can be read 64 at a time anywhere.
 */
public final class Bits {
  private Bits() {}

  /** A row of zeros, with a word to spare so that {@link #read} needs no branch. */
  static long[] row(int bits) {
    return new long[(bits >>> 6) + 2];
  }

  /** The same with all its bits set. */
  static long[] ones(int bits) {
    long[] row = row(bits);
    Arrays.fill(row, 0, bits >>> 6, -1L);
    row[bits >>> 6] = (1L << bits) - 1;
    return row;
  }

  static boolean get(long[] row, int bit) {
    return (row[bit >>> 6] >>> bit & 1) != 0;
  }

  static void flip(long[] row, int bit) {
    row[bit >>> 6] ^= 1L << bit;
  }

  /** The first 64 bits, or fewer, of those from {@code from} up to a later {@code to}. */
  public static long read(long[] row, int from, int to) {
    long bits = row[from >>> 6] >>> from | row[(from >>> 6) + 1] << 1 << ~from;
    return bits & -1L >>> (64 - Math.min(64, to - from));
  }

  /** Sets the bits that are set in {@code bits}, of the 64 from {@code from} on. */
  public static void set(long[] row, int from, long bits) {
    row[from >>> 6] |= bits << from;
    row[(from >>> 6) + 1] |= bits >>> 1 >>> ~from;
  }

  /** Clears the bits that are set in {@code bits}, of the 64 from {@code from} on. */
  static void clear(long[] row, int from, long bits) {
    row[from >>> 6] &= ~(bits << from);
    row[(from >>> 6) + 1] &= ~(bits >>> 1 >>> ~from);
  }

  static int count(long[] row) {
    int count = 0;
    for (long word : row) {
      count += Long.bitCount(word);
    }
    return count;
  }

  static boolean any(long[] row, int from, int to) {
    for (; from < to; from += 64) {
      if (read(row, from, to) != 0) {
        return true;
      }
    }
    return false;
  }
}
