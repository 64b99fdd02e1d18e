package obligo.protocol;

import obligo.formats.ByteReader;

/** Reads what a {@link MessageWriter} wrote, and throws {@link obligo.model.BadInput} otherwise. */
final class MessageReader {
  /** So that two numbers can be added without overflow. */
  private static final int WIDEST_NUMBER = 61;

  final ByteReader bytes;
  private final ByteReader wholeBits;
  private long spareBits;
  private int spareCount;

  MessageReader(byte[] message) {
    bytes = new ByteReader(message);
    wholeBits = new ByteReader(bytes.readBytes());
  }

  boolean flag() {
    return bits(1) != 0;
  }

  long number() {
    int width = 0;
    while (!flag()) {
      if (++width > WIDEST_NUMBER) {
        throw bytes.bad("a number is too long");
      }
    }
    return (1L << width | bits(width)) - 1;
  }

  long signed() {
    long number = number();
    return number % 2 == 0 ? -number / 2 : number / 2 + 1;
  }

  int choice(int choices) {
    return (int) within(bits(MessageWriter.widthOf(choices)), 0, choices - 1L);
  }

  long within(long value, long least, long most) {
    if (value < least || value > most) {
      throw bytes.bad("a number is out of range");
    }
    return value;
  }

  private long bits(int count) {
    if (count > Integer.SIZE) {
      return bits(Integer.SIZE) | bits(count - Integer.SIZE) << Integer.SIZE;
    }
    for (; spareCount < count; spareCount += Byte.SIZE) {
      spareBits |= (long) wholeBits.readByte() << spareCount;
    }
    long value = spareBits & ((1L << count) - 1);
    spareBits >>>= count;
    spareCount -= count;
    return value;
  }
}
