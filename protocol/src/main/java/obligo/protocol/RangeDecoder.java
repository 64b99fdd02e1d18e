package obligo.protocol;

import static obligo.protocol.RangeEncoder.STEP_BYTES;
import static obligo.protocol.RangeEncoder.WHOLE;
import static obligo.protocol.RangeEncoder.WINDOW_BYTES;

import obligo.model.BadInput;

/** Reads what a {@link RangeEncoder} wrote, and throws {@link BadInput} where it cannot have. */
final class RangeDecoder {
  private final byte[] bytes;
  private int next;

  /** How far the fraction lies above the start of the interval. */
  private long offset;

  private long range = WHOLE - 1;
  private long part;

  /** Reads from a place to the end. */
  RangeDecoder(byte[] bytes, int from) {
    this.bytes = bytes;
    next = from;
    shift(Byte.SIZE * STEP_BYTES);
    shift(Byte.SIZE * (WINDOW_BYTES - STEP_BYTES));
  }

  /** Which of so many parts the fraction lies in. {@link #take} must follow. */
  int peek(int total) {
    part = range / total;
    return (int) below(offset / part, total);
  }

  /** The same, where the total is 2 to a power. */
  long peekShare(int totalBits) {
    part = range >>> totalBits;
    return below(offset / part, 1L << totalBits);
  }

  void take(long start, int count) {
    offset -= start * part;
    int bits = RangeEncoder.shiftFor(count * part);
    range = (count * part) << bits;
    shift(bits);
  }

  long bits(int count) {
    if (count > Integer.SIZE) {
      return bits(Integer.SIZE) | bits(count - Integer.SIZE) << Integer.SIZE;
    }
    long value = peekShare(count);
    take(value, 1);
    return value;
  }

  private static long below(long value, long limit) {
    if (value >= limit) {
      throw new BadInput("A message between monitors is damaged");
    }
    return value;
  }

  private void shift(int bits) {
    long ahead =
        next + STEP_BYTES <= bytes.length
            ? (bytes[next] & 0xFFL) << 24
                | (bytes[next + 1] & 0xFF) << 16
                | (bytes[next + 2] & 0xFF) << 8
                | (bytes[next + 3] & 0xFF)
            : lastBytes();
    offset = offset << bits | ahead >>> (Integer.SIZE - bits);
    next += bits >>> 3;
  }

  private long lastBytes() {
    if (next >= bytes.length + WINDOW_BYTES) {
      throw new BadInput("A message between monitors ends too soon");
    }
    long word = 0;
    for (int at = bytes.length - 1; at >= next; at--) {
      word = word >>> Byte.SIZE | (bytes[at] & 0xFFL) << (Integer.SIZE - Byte.SIZE);
    }
    return word;
  }
}
