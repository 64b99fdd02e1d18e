package obligo.formats;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing run of bytes, for a {@link ByteReader} to read back. */
public final class ByteWriter {
  private static final int LONG_TEXT = 256;

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes;
  private int size;

  public ByteWriter() {
    this(256);
  }

  public ByteWriter(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  public void writeByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
  }

  public void writeBool(boolean value) {
    writeByte(value ? 1 : 0);
  }

  /** Seven bits to a byte, low bits first. A negative number takes ten bytes. */
  public void writeVarint(long value) {
    reserve(MAX_VARINT_BYTES);
    int at = size;
    while ((value & ~0x7FL) != 0) {
      bytes[at++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    bytes[at] = (byte) value;
    size = at + 1;
  }

  /** A varint that is short for small numbers of either sign. */
  public void writeZigzag(long value) {
    writeVarint(Zigzag.encode(value));
  }

  /** Four bytes, high first. */
  public void writeInt(int value) {
    reserve(Long.BYTES);
    LONGS.set(bytes, size, (long) value << Integer.SIZE);
    size += Integer.BYTES;
  }

  /** Eight bytes, high first. */
  public void writeLong(long value) {
    reserve(Long.BYTES);
    LONGS.set(bytes, size, value);
    size += Long.BYTES;
  }

  /** The length, then the bytes. */
  public void writeBytes(byte[] value) {
    writeVarint(value.length);
    writeRaw(value, 0, value.length);
  }

  /** The bytes alone. */
  public void writeRaw(byte[] value, int from, int length) {
    reserve(length);
    System.arraycopy(value, from, bytes, size, length);
    size += length;
  }

  /** All that another writer holds. */
  public void writeRaw(ByteWriter other) {
    writeRaw(other.bytes, 0, other.size);
  }

  /**
   * The length, then each UTF-16 unit as a varint. ASCII costs what it does in UTF-8, and texts
   * that differ only in a lone surrogate, which UTF-8 cannot hold, stay different.
   */
  public void writeText(String text) {
    writeVarint(text.length());
    if (text.length() >= LONG_TEXT) {
      // These all work on many characters at once. Any that is not ASCII becomes a question mark.
      byte[] plain = text.getBytes(StandardCharsets.US_ASCII);
      if (text.equals(new String(plain, StandardCharsets.ISO_8859_1))) {
        writeRaw(plain, 0, plain.length);
        return;
      }
    }
    reserve(text.length());
    int ascii = 0;
    for (; ascii < text.length() && text.charAt(ascii) < 0x80; ascii++) {
      bytes[size + ascii] = (byte) text.charAt(ascii);
    }
    size += ascii;
    for (int i = ascii; i < text.length(); i++) {
      writeVarint(text.charAt(i));
    }
  }

  public int size() {
    return size;
  }

  /** Starts again, keeping the memory. */
  public void clear() {
    size = 0;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Its own array, which may be longer than what has been written. */
  byte[] array() {
    return bytes;
  }

  public void writeTo(OutputStream out) throws IOException {
    out.write(bytes, 0, size);
  }

  private void reserve(int more) {
    if (bytes.length - size < more) {
      bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, Math.addExact(size, more)));
    }
  }
}
