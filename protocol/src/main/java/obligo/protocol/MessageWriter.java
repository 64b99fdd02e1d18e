package obligo.protocol;

import obligo.formats.ByteWriter;

/**
 * Writes a message as two streams. Flags and numbers that are mostly small go bit by bit, and keys
 * and texts, which cannot be predicted, go as bytes.
 *
 * <pre>
 * message = length of the bits, bits, bytes
 * number  = for n + 1: a 0 for each of its bits below the highest, a 1, and those bits
 * </pre>
 */
final class MessageWriter {
  final ByteWriter bytes = new ByteWriter();
  private final ByteWriter wholeBits = new ByteWriter();
  private long spareBits;
  private int spareCount;

  /** Returns the flag, for the writer to branch on as the reader will. */
  boolean flag(boolean value) {
    bits(value ? 1 : 0, 1);
    return value;
  }

  /** Zero takes one bit, one and two take three, and so on. It must not be negative. */
  void number(long value) {
    int width = Long.SIZE - 1 - Long.numberOfLeadingZeros(value + 1);
    bits(1L << width, width + 1);
    bits(value + 1, width);
  }

  void signed(long value) {
    number(value > 0 ? 2 * value - 1 : -2 * value);
  }

  /** One of so many choices that are equally likely. */
  void choice(int value, int choices) {
    bits(value, widthOf(choices));
  }

  static int widthOf(int choices) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(choices - 1);
  }

  private void bits(long value, int count) {
    if (count > Integer.SIZE) {
      bits(value, Integer.SIZE);
      bits(value >>> Integer.SIZE, count - Integer.SIZE);
      return;
    }
    spareBits |= (value & ((1L << count) - 1)) << spareCount;
    for (spareCount += count; spareCount >= Byte.SIZE; spareCount -= Byte.SIZE) {
      wholeBits.writeByte((int) spareBits);
      spareBits >>>= Byte.SIZE;
    }
  }

  int size() {
    return bytes.size() + wholeBits.size() + Integer.signum(spareCount);
  }

  /** Nothing may be written after this. */
  byte[] finish() {
    bits(0, -spareCount & (Byte.SIZE - 1));
    var message = new ByteWriter(size() + Integer.BYTES);
    message.writeVarint(wholeBits.size());
    message.writeRaw(wholeBits);
    message.writeRaw(bytes);
    return message.toByteArray();
  }
}
