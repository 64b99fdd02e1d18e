package obligo.verdicts;

import obligo.formats.ByteWriter;
import obligo.model.BadInput;

/**
 * A binary arithmetic coder, for one record. It works in both directions: each method writes the
 * value that it is given, or ignores it and reads one, and either way returns the value. So one
 * piece of code describes a part of a record for both the writer and the reader.
 */
final class Coder {
  /** The contexts that the odds of a {@link #number} need. */
  static final int NUMBER_CONTEXTS = 128;

  private static final long MASK = 0xFFFF_FFFFL;
  private static final int EVEN = 1 << (Odds.CHANCE_BITS - 1);

  /** A reader looks this far beyond the last byte, where it sees zeros. */
  private static final int LOOKAHEAD = 3;

  private final boolean reading;
  private final byte[] in;
  private final ByteWriter out = new ByteWriter();
  private int position;

  // The record, as a fraction, lies from low to high. Leading bytes that they share are done with.
  private long low;
  private long high = MASK;
  private long seen;

  private Coder(boolean reading, byte[] in) {
    this.reading = reading;
    this.in = in;
  }

  static Coder writer() {
    return new Coder(false, new byte[0]);
  }

  static Coder reader(byte[] record) {
    var coder = new Coder(true, record);
    for (int i = 0; i <= LOOKAHEAD; i++) {
      coder.readByte();
    }
    return coder;
  }

  boolean reading() {
    return reading;
  }

  int bit(Odds odds, int context, int bit) {
    int coded = code(odds.chance(context), bit);
    odds.learn(context, coded);
    return coded;
  }

  boolean flag(Odds odds, int context, boolean flag) {
    return bit(odds, context, flag ? 1 : 0) == 1;
  }

  /** The low bits of a value that nothing predicts. */
  long raw(int bits, long value) {
    long coded = 0;
    for (int shift = bits - 1; shift >= 0; shift--) {
      coded = coded << 1 | code(EVEN, (int) (value >>> shift) & 1);
    }
    return coded;
  }

  /** The contexts that the odds of a {@link #symbol} need. */
  static int symbolContexts(int symbols) {
    return 1 << width(symbols);
  }

  /** One of so many symbols, each with odds of its own, in the contexts from {@code base} on. */
  int symbol(Odds odds, int base, int symbols, int symbol) {
    int width = width(symbols);
    int path = 1;
    for (int shift = width - 1; shift >= 0; shift--) {
      path = path << 1 | bit(odds, base + path, symbol >>> shift & 1);
    }
    return (int) atMost(symbols - 1, path - (1 << width));
  }

  /**
   * Any 64 bits, as an unsigned number whose length and first bits are learnt.
   *
   * @param kind which run of {@link #NUMBER_CONTEXTS} contexts to use
   */
  long number(Odds odds, int kind, long value) {
    int base = kind * NUMBER_CONTEXTS;
    int wanted = Long.SIZE - Long.numberOfLeadingZeros(value);
    int length = 0;
    while (length < Long.SIZE && flag(odds, base + length, length < wanted)) {
      length++;
    }
    long coded = Math.min(length, 1);
    int left = length - 1;
    for (; left > 0 && coded < 4; left--) {
      int context = base + Long.SIZE + 4 * Math.min(length, 15) + (int) coded;
      coded = coded << 1 | bit(odds, context, (int) (value >>> (left - 1)) & 1);
    }
    return left > 0 ? coded << left | raw(left, value) : coded;
  }

  /** A {@link #number} from 0 to {@code max}. */
  long number(Odds odds, int kind, long max, long value) {
    return atMost(max, number(odds, kind, value));
  }

  /** Ends a record that is being written. */
  byte[] finish() {
    out.writeByte((int) (low >>> 24) + 1);
    return out.toByteArray();
  }

  void expectEnd() {
    if (position != in.length + LOOKAHEAD) {
      throw new BadInput("it has bytes left over");
    }
  }

  private int code(int chance, int given) {
    long middle = low + (((high - low) * chance) >>> Odds.CHANCE_BITS);
    int bit = reading ? (int) ((seen - middle - 1) >>> 63) : given;
    // A one takes the lower part. Masks choose it, because a branch here could not be predicted.
    long one = -bit;
    high ^= (high ^ middle) & one;
    low ^= (low ^ (middle + 1)) & ~one;
    if ((low ^ high) >>> 24 == 0) {
      shift();
    }
    return bit;
  }

  private void shift() {
    do {
      if (reading) {
        readByte();
      } else {
        out.writeByte((int) (low >>> 24));
      }
      low = low << 8 & MASK;
      high = (high << 8 | 0xFF) & MASK;
    } while ((low ^ high) >>> 24 == 0);
  }

  private void readByte() {
    if (position >= in.length + LOOKAHEAD) {
      throw new BadInput("it ends too soon");
    }
    seen = (seen << 8 | (position < in.length ? in[position] & 0xFF : 0)) & MASK;
    position++;
  }

  private static int width(int symbols) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(symbols, 1) - 1);
  }

  private static long atMost(long max, long value) {
    if (value < 0 || value > max) {
      throw new BadInput("it has " + value + " where at most " + max + " is possible");
    }
    return value;
  }
}
