package obligo.monitor.bits;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import obligo.formats.Zigzag;

/** Writes bits, the most significant first. */
public final class BitWriter {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] bytes;
  private int size;
  private long pending;
  private int pendingBits;

  public BitWriter() {
    this(0);
  }

  /** With room for about so many bytes. */
  public BitWriter(int expectedBytes) {
    bytes = new byte[expectedBytes + 32];
  }

  public void write(boolean bit) {
    write(bit ? 1 : 0, 1);
  }

  /** The low {@code count} bits of a value, up to all 64. */
  public void write(long value, int count) {
    if (count > Integer.SIZE) {
      write(value >>> Integer.SIZE, count - Integer.SIZE);
      write(value, Integer.SIZE);
      return;
    }
    if (size + Long.BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    pending = pending << count | (value & ((1L << count) - 1));
    pendingBits += count;
    // Whole words, so that no loop depends on the count. The last byte is written again later.
    WORDS.set(bytes, size, pending << (Long.SIZE - pendingBits));
    size += pendingBits / Byte.SIZE;
    pendingBits %= Byte.SIZE;
  }

  /** A number below 2^62 that is usually small: 0 takes one bit, 1 and 2 take three. */
  public void writeSmall(long value) {
    writeNear(value, 0);
  }

  /** A small number of either sign. */
  public void writeSigned(long value) {
    writeSmall(value > 0 ? 2 * value - 1 : -2 * value);
  }

  /** The exponential Golomb code, which suits numbers of about {@code bits} bits. */
  public void writeNear(long value, int bits) {
    long shifted = value + (1L << bits);
    int length = Long.SIZE - Long.numberOfLeadingZeros(shifted);
    write(0, length - bits - 1);
    write(shifted, length);
  }

  /** Any long, shorter the nearer it is to 0. */
  public void writeLong(long value) {
    long zigzag = Zigzag.encode(value);
    int length = Long.SIZE - Long.numberOfLeadingZeros(zigzag);
    writeNear(length, 4);
    write(zigzag, Math.max(0, length - 1));
  }

  public void writeBytes(byte[] value) {
    int done = 0;
    for (; done + Long.BYTES <= value.length; done += Long.BYTES) {
      write((long) WORDS.get(value, done), Long.SIZE);
    }
    for (; done < value.length; done++) {
      write(value[done], Byte.SIZE);
    }
  }

  /** Writes to another the bits from one place up to another of those that this has written. */
  public void copy(long from, long to, BitWriter out) {
    for (long at = from; at < to; at += Integer.SIZE) {
      int count = (int) Math.min(Integer.SIZE, to - at);
      out.write(written(at, count), count);
    }
  }

  /** Whether so many of the bits that it has written are the same from both places on. */
  public boolean repeats(long first, long second, long bits) {
    boolean same = true;
    for (long done = 0; same && done < bits; done += Integer.SIZE) {
      int count = (int) Math.min(Integer.SIZE, bits - done);
      same = written(first + done, count) == written(second + done, count);
    }
    return same;
  }

  /** Takes back all that it has written from this place on. */
  public void rewind(long to) {
    size = (int) (to / Byte.SIZE);
    pendingBits = (int) (to % Byte.SIZE);
    pending = pendingBits == 0 ? 0 : written(to - pendingBits, pendingBits);
    write(0, 0);
  }

  private long written(long at, int count) {
    int start = Math.min((int) (at / Byte.SIZE), bytes.length - Long.BYTES);
    return (long) WORDS.get(bytes, start)
        << (at - (long) Byte.SIZE * start)
        >>> (Long.SIZE - count);
  }

  public long bits() {
    return (long) Byte.SIZE * size + pendingBits;
  }

  /** Fills up the last byte with zeros. */
  public byte[] finish() {
    write(0, -pendingBits & 7);
    return Arrays.copyOf(bytes, size);
  }
}
