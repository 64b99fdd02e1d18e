package obligo.storage.copies;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import obligo.model.BadInput;

/**
 * An entry, and how far it has been coded. A leader's is full and is read; a follower's is being
 * filled. Each method that puts something only steps over it in a full entry.
 */
final class EntryBytes {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  final byte[] bytes;
  private final boolean isFull;
  int at;

  EntryBytes(byte[] bytes, boolean isFull) {
    this.bytes = bytes;
    this.isFull = isFull;
  }

  /** The varint that comes next, or 0 if it is yet to be put. */
  long peekVarint() {
    long value = 0;
    for (int i = at, shift = 0; isFull; i++, shift += 7) {
      value |= (bytes[i] & 0x7FL) << shift;
      if (bytes[i] >= 0) {
        break;
      }
    }
    return value;
  }

  long peekLong() {
    return isFull ? (long) LONGS.get(bytes, at) : 0;
  }

  void putVarint(long value) {
    int from = step(varintBytes(value));
    if (!isFull) {
      long rest = value;
      for (int i = from; i < at - 1; i++, rest >>>= 7) {
        bytes[i] = (byte) (rest | 0x80);
      }
      bytes[at - 1] = (byte) rest;
    }
  }

  void putLong(long value) {
    int from = step(Long.BYTES);
    if (!isFull) {
      LONGS.set(bytes, from, value);
    }
  }

  void put(byte[] source, int from, int length) {
    int to = step(length);
    if (!isFull) {
      System.arraycopy(source, from, bytes, to, length);
    }
  }

  /** Gives the place that it has left. */
  int step(int length) {
    if (length > bytes.length - at) {
      throw new BadInput("a packed entry is longer than it says");
    }
    at += length;
    return at - length;
  }

  static int varintBytes(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  static long hash(byte[] bytes, int from, int to) {
    long hash = (long) to - from;
    int at = from;
    for (; at + Long.BYTES <= to; at += Long.BYTES) {
      hash = mix(hash + (long) LONGS.get(bytes, at));
    }
    for (; at < to; at++) {
      hash = 257 * hash + bytes[at];
    }
    return mix(hash);
  }

  static long mix(long value) {
    long spread = (value ^ value >>> 32) * 0x9E3779B97F4A7C15L;
    return spread ^ spread >>> 29;
  }

  static boolean same(byte[] one, int from, byte[] other, int otherFrom, int length) {
    if (length > 2 * Long.BYTES) {
      return Arrays.equals(one, from, from + length, other, otherFrom, otherFrom + length);
    } else if (length >= Long.BYTES) {
      int last = length - Long.BYTES;
      return (long) LONGS.get(one, from) == (long) LONGS.get(other, otherFrom)
          && (long) LONGS.get(one, from + last) == (long) LONGS.get(other, otherFrom + last);
    }
    int differences = 0;
    for (int i = 0; i < length; i++) {
      differences |= one[from + i] ^ other[otherFrom + i];
    }
    return differences == 0;
  }
}
