package obligo.protocol;

import static obligo.protocol.RangeEncoder.NARROWEST;
import static obligo.protocol.RangeEncoder.WHOLE;
import static obligo.protocol.RangeEncoder.WINDOW_BYTES;

import obligo.model.BadInput;

/** Reads what a {@link RangeEncoder} wrote, and throws {@link BadInput} where it cannot have. */
final class RangeDecoder {
  private final byte[] bytes;
  private int next;

  /** How far the fraction lies above the start of the interval. */
  private long offset;

  private long range = WHOLE;
  private long part;

  /** Reads from a place to the end. */
  RangeDecoder(byte[] bytes, int from) {
    this.bytes = bytes;
    next = from;
    for (int i = 0; i < WINDOW_BYTES; i++) {
      shift();
    }
  }

  /** Which of so many parts the fraction lies in. {@link #take} must follow. */
  int peek(int total) {
    part = range / total;
    return (int) below(offset / part, total);
  }

  void take(long start, int count) {
    offset -= start * part;
    for (range = count * part; range < NARROWEST; range <<= Byte.SIZE) {
      shift();
    }
  }

  long bits(int count) {
    if (count > Integer.SIZE) {
      return bits(Integer.SIZE) | bits(count - Integer.SIZE) << Integer.SIZE;
    }
    part = range >>> count;
    long value = below(offset / part, 1L << count);
    take(value, 1);
    return value;
  }

  private static long below(long value, long limit) {
    if (value >= limit) {
      throw new BadInput("A message between monitors is damaged");
    }
    return value;
  }

  private void shift() {
    if (next >= bytes.length + WINDOW_BYTES - 1) {
      throw new BadInput("A message between monitors ends too soon");
    }
    offset = offset << Byte.SIZE | (next < bytes.length ? Byte.toUnsignedLong(bytes[next]) : 0);
    next++;
  }
}
