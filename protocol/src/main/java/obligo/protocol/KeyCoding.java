package obligo.protocol;

import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * The last 32 bits of a digest are random, so they take four bytes where a varint would take five.
 */
final class KeyCoding {
  private KeyCoding() {}

  static void writeLow(ByteWriter out, int low) {
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      out.writeByte(low >>> shift);
    }
  }

  static int readLow(ByteReader in) {
    int low = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      low |= in.readByte() << shift;
    }
    return low;
  }
}
