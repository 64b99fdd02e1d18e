package obligo.storage.copies;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * An adaptive binary arithmetic coder, with plain bits beside it. Each call writes its value, or
 * ignores it and returns what it read, so one method of a model serves both ends.
 *
 * <pre>
 * packed = length coded plain
 * </pre>
 */
final class Coder {
  /** Odds move fast at first, and then settle. */
  private static final byte[] RATES = {1, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 4, 5, 5, 5, 6};

  private static final int MOST_LEARNT_LENGTH = 16;
  private static final long WORD = 0xFFFFFFFFL;
  private static final byte[] NOTHING = {};

  /** The odds of a number's length, and of so many of the bits below its highest. */
  static final class Numbers {
    private final int learnt;
    private final short[] lengths = new short[16 + 64];
    private final short[][] tops = new short[Long.SIZE + 1][];

    Numbers(int learnt) {
      this.learnt = learnt;
    }
  }

  final boolean reads;
  private final ByteWriter codedOut;
  private final ByteWriter plainOut;
  private final byte[] codedIn;
  private final ByteReader plainIn;
  private int codedRead;
  private long low;
  private long high = WORD;
  private long code;
  private long held;
  private int heldBits;

  /** One that writes. */
  Coder(int entryBytes) {
    reads = false;
    codedOut = new ByteWriter(entryBytes / 4 + 16);
    plainOut = new ByteWriter(entryBytes / 2 + 16);
    codedIn = NOTHING;
    plainIn = new ByteReader(NOTHING);
  }

  /** One that reads the rest of this input. */
  Coder(ByteReader in) {
    reads = true;
    codedOut = new ByteWriter(0);
    plainOut = codedOut;
    codedIn = in.readBytes();
    plainIn = in;
    for (int i = 0; i < Integer.BYTES; i++) {
      code = code << 8 | nextCoded();
    }
  }

  boolean flag(short[] odds, int place, boolean value) {
    return tree(odds, place - 1, 1, value ? 1 : 0) == 1;
  }

  /**
   * The lowest {@code width} bits, with the odds after {@code base}. Each of those has 12 bits of
   * probability, less a half, and 4 of experience, so that it can begin as 0.
   */
  int tree(short[] odds, int base, int width, int value) {
    long from = low;
    long to = high;
    int node = 1;
    for (int i = width - 1; i >= 0; i--) {
      int state = odds[base + node];
      int ofOne = (state >> 4) + 2048;
      long middle = from + (((to - from) * ofOne) >>> 12);
      // All ones for a 1. The bit cannot be predicted, so nothing here branches on it.
      int one = reads ? (int) ((code - middle - 1) >> 63) : -((value >> i) & 1);
      to ^= (to ^ middle) & one;
      from ^= (from ^ (middle + 1)) & ~one;
      int seen = state & 15;
      int rate = RATES[seen];
      ofOne += (4 - ofOne + (one & (4087 + (1 << rate)))) >> rate;
      odds[base + node] = (short) ((ofOne - 2048) << 4 | (seen + 1 - ((seen + 1) >> 4)));
      node = 2 * node - one;
      while ((from ^ to) >>> 24 == 0) {
        if (reads) {
          code = (code << 8 | nextCoded()) & WORD;
        } else {
          codedOut.writeByte((int) (from >>> 24));
        }
        from = from << 8 & WORD;
        to = (to << 8 | 255) & WORD;
      }
    }
    low = from;
    high = to;
    return node - (1 << width);
  }

  private int nextCoded() {
    return codedRead < codedIn.length ? codedIn[codedRead++] & 255 : 0;
  }

  /** Any 64 bits, cheaply if they are a small number. */
  long number(Numbers odds, long value) {
    int length = Long.SIZE - Long.numberOfLeadingZeros(value);
    int first = tree(odds.lengths, 0, 4, Math.min(15, length));
    return ofLength(odds, first < 15 ? first : 15 + tree(odds.lengths, 16, 6, length - 15), value);
  }

  /** The same, in fewer steps, for one that is usually large and never negative. */
  long large(Numbers odds, long value) {
    int length = Long.SIZE - Long.numberOfLeadingZeros(value);
    return ofLength(odds, tree(odds.lengths, 16, 6, length), value);
  }

  long signed(Numbers odds, long value) {
    long zigzag = number(odds, value << 1 ^ value >> 63);
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  int below(Numbers odds, int limit, int value) {
    long number = number(odds, value);
    require(number >= 0 && number < limit);
    return (int) number;
  }

  private long ofLength(Numbers odds, int length, long value) {
    if (length <= 1) {
      return length;
    }
    require(length <= Long.SIZE);
    int learnt = length > MOST_LEARNT_LENGTH ? 2 : Math.min(odds.learnt, length - 1);
    int rest = length - 1 - learnt;
    if (odds.tops[length] == null) {
      odds.tops[length] = new short[1 << learnt];
    }
    long top = tree(odds.tops[length], 0, learnt, (int) (value >>> rest));
    return (1L << learnt | top) << rest | plain(value, rest);
  }

  /** The lowest {@code width} bits, as they are. */
  long plain(long value, int width) {
    if (width > 56) {
      return plain(value, 32) | plain(value >>> 32, width - 32) << 32;
    }
    long mask = (1L << width) - 1;
    if (reads) {
      for (; heldBits < width; heldBits += 8) {
        held |= (long) plainIn.readByte() << heldBits;
      }
      long read = held & mask;
      held >>>= width;
      heldBits -= width;
      return read;
    }
    held |= (value & mask) << heldBits;
    for (heldBits += width; heldBits >= 8; heldBits -= 8) {
      plainOut.writeByte((int) held);
      held >>>= 8;
    }
    return value & mask;
  }

  /** Whole bytes, from the next boundary between bytes. */
  byte[] bytes(byte[] value) {
    long _ = plain(0, reads ? heldBits : -heldBits & 7);
    if (reads) {
      return plainIn.readBytes();
    }
    plainOut.writeBytes(value);
    return value;
  }

  void require(boolean isSound) {
    if (!isSound) {
      throw plainIn.bad("a packed entry is damaged");
    }
  }

  void finish(ByteWriter out) {
    codedOut.writeByte((int) (low >>> 24) + 1);
    long _ = plain(0, -heldBits & 7);
    out.writeVarint(codedOut.size());
    out.writeRaw(codedOut);
    out.writeRaw(plainOut);
  }
}
