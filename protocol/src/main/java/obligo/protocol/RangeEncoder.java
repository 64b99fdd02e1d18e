package obligo.protocol;

import java.util.Arrays;
import obligo.formats.ByteWriter;

/**
 * Writes symbols in as many bits as their odds call for, with one division for each. All that has
 * been written is a fraction, whose first digits are the bytes. The interval that is left of it is
 * kept in 56 bits.
 */
final class RangeEncoder {
  static final int WINDOW_BYTES = 7;
  static final long WHOLE = 1L << (Byte.SIZE * WINDOW_BYTES);
  static final long NARROWEST = WHOLE >>> Byte.SIZE;

  private byte[] bytes = new byte[32];
  private int size;
  private long low;
  private long range = WHOLE;

  /** Narrows the interval to {@code count} parts in {@code total}, from part {@code start} on. */
  void write(int start, int count, int total) {
    long part = range / total;
    narrow(start * part, count * part);
  }

  /** Writes the low bits of a value, up to 64 of them, as if all values were equally likely. */
  void bits(long value, int count) {
    if (count > Integer.SIZE) {
      bits(value, Integer.SIZE);
      bits(value >>> Integer.SIZE, count - Integer.SIZE);
    } else {
      long part = range >>> count;
      narrow((value & ((1L << count) - 1)) * part, part);
    }
  }

  private void narrow(long offset, long width) {
    low += offset;
    range = width;
    if (low >= WHOLE) {
      low -= WHOLE;
      int at = size - 1;
      while (++bytes[at] == 0) {
        at--;
      }
    }
    for (; range < NARROWEST; range <<= Byte.SIZE) {
      shift();
    }
  }

  private void shift() {
    if (size == bytes.length) {
      bytes = Arrays.copyOf(bytes, 4 * size);
    }
    bytes[size++] = (byte) (low / NARROWEST);
    low = (low << Byte.SIZE) & (WHOLE - 1);
  }

  /** How many bytes it would take if it ended now. */
  int size() {
    return size + 1;
  }

  /** Ends with the one byte that, followed by zeros, lies in the interval. It can be used again. */
  void finish(ByteWriter out) {
    narrow(-low & (NARROWEST - 1), WHOLE);
    shift();
    out.writeRaw(bytes, 0, size);
    size = 0;
  }
}
