package obligo.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/** Keys sort as unsigned bytes. Each is shorter than 64 bytes. */
public final class Keys {
  public static final Comparator<byte[]> ORDER = Arrays::compareUnsigned;

  public static final int DIGEST_BYTES = Long.BYTES + Integer.BYTES;

  private static final int TOO_LONG = 64;

  private Keys() {}

  /** Sorts before every other key. */
  public static byte[] first() {
    return new byte[0];
  }

  /** Sorts after every key. */
  public static byte[] end() {
    return endOf(first());
  }

  /** Sorts after every key that has this prefix, and before all later ones. */
  public static byte[] endOf(byte[] prefix) {
    byte[] end = Arrays.copyOf(prefix, TOO_LONG);
    Arrays.fill(end, prefix.length, TOO_LONG, (byte) -1);
    return end;
  }

  /** The very next key. */
  public static byte[] after(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** What all the keys with this digest begin with. */
  public static byte[] ofDigest(long high, int low) {
    return ByteBuffer.allocate(DIGEST_BYTES).putLong(high).putInt(low).array();
  }

  /** The first 64 bits of the digest that a key begins with. */
  public static long digestOf(byte[] key) {
    return ByteBuffer.wrap(key).getLong();
  }

  /** Writes a number that is not negative so that it sorts: its length, then its bytes. */
  public static void writeNumber(ByteWriter out, long number) {
    int length = Long.BYTES - Long.numberOfLeadingZeros(number) / Byte.SIZE;
    out.writeByte(length);
    for (int i = length - 1; i >= 0; i--) {
      out.writeByte((int) (number >>> (Byte.SIZE * i)) & 0xFF);
    }
  }

  public static long readNumber(ByteReader in) {
    long number = 0;
    for (int left = in.readBelow(Long.BYTES + 1); left > 0; left--) {
      number = (number << Byte.SIZE) | in.readByte();
    }
    return number;
  }
}
