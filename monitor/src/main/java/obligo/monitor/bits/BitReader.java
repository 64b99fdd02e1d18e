package obligo.monitor.bits;

import obligo.formats.Zigzag;
import obligo.model.BadInput;

/**
 * Reads what a {@link BitWriter} wrote. Whatever else it is given, it throws only {@link BadInput}.
 */
public final class BitReader {
  private final byte[] bytes;
  private int position;
  private long pending;
  private int pendingBits;

  public BitReader(byte[] bytes) {
    this.bytes = bytes;
  }

  public boolean readBit() {
    return read(1) == 1;
  }

  public long read(int count) {
    if (count > Integer.SIZE) {
      return read(count - Integer.SIZE) << Integer.SIZE | read(Integer.SIZE);
    }
    for (; pendingBits < count; pendingBits += Byte.SIZE) {
      if (position == bytes.length) {
        throw malformed();
      }
      pending = pending << Byte.SIZE | (bytes[position++] & 0xff);
    }
    pendingBits -= count;
    return pending >>> pendingBits & ((1L << count) - 1);
  }

  public long readSmall() {
    return readNear(0);
  }

  /** A small number from 0 to {@code max}. */
  public int readAtMost(int max) {
    long value = readSmall();
    if (value > max) {
      throw malformed();
    }
    return (int) value;
  }

  /** The number of things that follow, each of which takes a bit or more. */
  public int readCount() {
    return readAtMost(
        (int) Math.min(Integer.MAX_VALUE, (long) Byte.SIZE * (bytes.length - position + 1)));
  }

  public long readSigned() {
    long value = readSmall();
    return (value & 1) == 1 ? value / 2 + 1 : -(value / 2);
  }

  public long readNear(int bits) {
    int length = bits;
    while (!readBit()) {
      if (++length > 62) {
        throw malformed();
      }
    }
    return (1L << length | read(length)) - (1L << bits);
  }

  public long readLong() {
    long length = readNear(4);
    if (length > Long.SIZE) {
      throw malformed();
    }
    return Zigzag.decode(length == 0 ? 0 : 1L << (length - 1) | read((int) length - 1));
  }

  public byte[] readBytes(long count) {
    if (count > bytes.length - position) {
      throw malformed();
    }
    byte[] value = new byte[(int) count];
    for (int i = 0; i < value.length; i++) {
      pending = pending << Byte.SIZE | (bytes[position++] & 0xff);
      value[i] = (byte) (pending >>> pendingBits);
    }
    return value;
  }

  /** How many bytes have been begun. */
  public int position() {
    return position;
  }

  /** Throws unless the condition holds of what has been read. */
  public void require(boolean condition) {
    if (!condition) {
      throw malformed();
    }
  }

  private static BadInput malformed() {
    return new BadInput("A peer sent a malformed message");
  }
}
