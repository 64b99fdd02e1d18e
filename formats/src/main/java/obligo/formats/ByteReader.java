package obligo.formats;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import obligo.model.BadInput;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a {@link ByteWriter} wrote. Anything else, a truncation too, is a {@link BadInput}.
 */
public final class ByteReader {
  /** Texts mostly differ at their ends. */
  private static final int HASHED_CHARS = 4;

  private final byte[] bytes;
  private final int end;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int from, int length) {
    this.bytes = bytes;
    this.position = Objects.checkFromIndexSize(from, length, bytes.length);
    this.end = from + length;
  }

  /** From 0 to 255. */
  public int readByte() {
    need(1);
    return bytes[position++] & 0xFF;
  }

  public boolean readBool() {
    return readBelow(2) == 1;
  }

  public long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < (shift == 63 ? 2 : 0x80)) {
        return value;
      }
    }
    throw bad("a number has more than 64 bits");
  }

  /** A varint that is a non-negative int. */
  public int readInt() {
    return (int) readAtMost(Integer.MAX_VALUE);
  }

  /** A varint from 0 up to, but without, {@code limit}. */
  public int readBelow(int limit) {
    return (int) readAtMost(limit - 1L);
  }

  /** A varint from 0 to {@code max}. */
  public long readAtMost(long max) {
    long value = readVarint();
    if (value < 0 || value > max) {
      throw bad(Long.toUnsignedString(value) + " is above the limit of " + max);
    }
    return value;
  }

  /** How many things follow, each of a byte or more. It is safe to allocate for that many. */
  public int readCount() {
    int count = readInt();
    need(count);
    return count;
  }

  public long readZigzag() {
    return Zigzag.decode(readVarint());
  }

  public long readLong() {
    need(Long.BYTES);
    long value = (long) ByteWriter.LONGS.get(bytes, position);
    position += Long.BYTES;
    return value;
  }

  public byte[] readBytes() {
    return readRaw(readCount());
  }

  /** The same, without copying them. */
  public ByteRope readRope() {
    int length = readCount();
    skip(length);
    return ByteRope.of(bytes, position - length, length);
  }

  public void skip(int length) {
    need(length);
    position += length;
  }

  public byte[] readRaw(int length) {
    skip(length);
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  /** A copy of what has been read since it was at this position. */
  public byte[] bytesSince(int earlier) {
    return Arrays.copyOfRange(bytes, earlier, position);
  }

  public String readText() {
    int length = readCount();
    if (isAscii(length)) {
      position += length;
      return new String(bytes, position - length, length, StandardCharsets.ISO_8859_1);
    }
    char[] units = new char[length];
    for (int i = 0; i < length; i++) {
      units[i] = (char) readAtMost(Character.MAX_VALUE);
    }
    return new String(units);
  }

  /**
   * The same, but gives the object of an equal text among {@code recent}, whose length is a power
   * of two. Most fields have a few values, and whoever reads the events then finds those in the
   * processor's cache.
   */
  String readText(@Nullable String[] recent) {
    int start = position;
    int length = readCount();
    int hash = length;
    for (int i = Math.max(0, length - HASHED_CHARS); i < length; i++) {
      hash = 37 * hash + bytes[position + i];
    }
    String known = recent[hash & (recent.length - 1)];
    if (known != null && known.length() == length && isNext(known)) {
      position += length;
      return known;
    }
    position = start;
    String text = readText();
    recent[hash & (recent.length - 1)] = text;
    return text;
  }

  /** Never true of a text beyond ASCII, whose bytes are negative. */
  private boolean isNext(String text) {
    for (int i = text.length() - 1; i >= 0; i--) {
      if (bytes[position + i] != text.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  public boolean hasMore() {
    return position < end;
  }

  public int remaining() {
    return end - position;
  }

  /** The place of the next byte in the array. */
  public int position() {
    return position;
  }

  public void expectEnd() {
    if (hasMore()) {
      throw bad(remaining() + " bytes are left over");
    }
  }

  /** A complaint about what was just read, for the caller to throw. */
  public BadInput bad(String problem) {
    return new BadInput("byte " + position + ": " + problem);
  }

  private boolean isAscii(int length) {
    int highBits = 0;
    for (int i = position; i < position + length; i++) {
      highBits |= bytes[i];
    }
    return highBits >= 0;
  }

  private void need(int length) {
    if (length < 0 || length > end - position) {
      throw bad("the input ends too soon");
    }
  }
}
