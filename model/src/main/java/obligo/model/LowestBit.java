package obligo.model;

/**
 * Finds the lowest set bit of a word by one multiplication. Quiet nodes run on the quick compiler
 * alone, which makes five branches that cannot be predicted of {@link Long#numberOfTrailingZeros}.
 */
public final class LowestBit {
  /** A de Bruijn sequence: each shift of it has other top six bits. */
  private static final long SEQUENCE = 0x03f7_9d71_b4cb_0a89L;

  private static final int SHIFT = Long.SIZE - 6;
  private static final byte[] PLACES = new byte[Long.SIZE];

  static {
    for (byte place = 0; place < Long.SIZE; place++) {
      PLACES[(int) (SEQUENCE << place >>> SHIFT)] = place;
    }
  }

  private LowestBit() {}

  /** It is an error to ask about a word of zeros. */
  public static int of(long word) {
    return PLACES[(int) (((word & -word) * SEQUENCE) >>> SHIFT)];
  }
}
