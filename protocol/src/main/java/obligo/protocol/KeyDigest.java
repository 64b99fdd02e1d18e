package obligo.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;
import obligo.planner.ValueSink;

/**
 * Digests a key to 96 bits, by two universal hash functions that the cluster's secret chooses. Give
 * it the key's values, call {@link #finish}, and read the two parts. One thread uses it.
 *
 * <p>The key of an event is split into a <b>serial</b>, which is the low bits of its last two
 * numbers, and a <b>series</b>, which is all the rest. The digits that end a text count as a
 * number. Only the series is hashed, so a codec can send a key as a step from its neighbour:
 *
 * <pre>
 * low  = second hash of the series + serial       (32 bits)
 * high = first hash of the series xor mix(low)
 * </pre>
 *
 * <p>Two keys of one series never have the same digest, and any others are as unlikely to as if
 * they were hashed whole. journal/mechanisms/new-core-keys-and-heaps.md derives that chance. The
 * key of a state is hashed whole. Checkpoints and stores know keys only by these digests, so they
 * must never change.
 */
public final class KeyDigest implements ValueSink {
  private static final int SOLE_SERIAL_BITS = 20;
  private static final int PAIRED_SERIAL_BITS = 16;
  private static final int MOST_DIGITS = 18;
  private static final int NONE = -1;
  private static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  private final Hasher64 first;
  private final Hasher64 second;
  private byte[] chars = new byte[64];
  private long[] words = new long[8];
  private int size;
  private int lastNumber = NONE;
  private int numberBefore = NONE;
  private boolean isOfAState;
  private long high;
  private long low;

  public KeyDigest(long secret) {
    var seeds = new SplittableRandom(secret);
    first = Hashing.polymurHash2_0(seeds.nextLong(), seeds.nextLong(), seeds.nextLong());
    second = Hashing.polymurHash2_0(seeds.nextLong(), seeds.nextLong(), seeds.nextLong());
  }

  /** The partition whose hub is asked about a key at a group. */
  public static int partition(long keyHigh, int partitions) {
    return (int) Math.unsignedMultiplyHigh(keyHigh, partitions);
  }

  /** What the digests of one series have in common. */
  public static long series(long keyHigh, int keyLow) {
    return keyHigh ^ HashCommon.murmurHash3((long) keyLow);
  }

  /** The first part of the digest that has this series and this second part. */
  static long highOf(long series, int keyLow) {
    return series(series, keyLow);
  }

  @Override
  public void beginKeyOfState() {
    isOfAState = true;
  }

  @Override
  public void word(long word) {
    numberBefore = lastNumber;
    lastNumber = size;
    append(word);
  }

  @Override
  public void text(String text) {
    if (isOfAState) {
      hash(text, text.length());
      return;
    }
    // A leading 1 keeps "7" and "07" apart.
    long number = 0;
    long unit = 1;
    int end = text.length();
    for (int least = Math.max(0, end - MOST_DIGITS); end > least; end--, unit *= 10) {
      int digit = text.charAt(end - 1) - '0';
      if (digit < 0 || digit > 9) {
        break;
      }
      number += digit * unit;
    }
    hash(text, end);
    word(unit + number);
  }

  /** Hashes the first so many chars. As bytes they give the same result in half the time. */
  private void hash(String text, int length) {
    int bytes = Character.BYTES * length;
    if (bytes > chars.length) {
      chars = new byte[bytes];
    }
    for (int i = 0; i < length; i++) {
      CHAR.set(chars, Character.BYTES * i, text.charAt(i));
    }
    append(first.hashBytesToLong(chars, 0, bytes));
    append(second.hashBytesToLong(chars, 0, bytes));
  }

  private void append(long word) {
    if (size == words.length) {
      words = Arrays.copyOf(words, 2 * size);
    }
    words[size++] = word;
  }

  /** Ends this key, and makes ready for the next. */
  public void finish() {
    int serial = isOfAState ? 0 : takeSerial();
    while (size == 0 || size % 2 == 1) {
      append(0);
    }
    high = first.hashLongLongToLong(words[0], words[1]);
    low = second.hashLongLongToLong(words[0], words[1]);
    for (int i = 2; i < size; i += 2) {
      high = first.hashLongLongLongToLong(high, words[i], words[i + 1]);
      low = second.hashLongLongLongToLong(low, words[i], words[i + 1]);
    }
    if (!isOfAState) {
      low += serial;
      high = highOf(high, (int) low);
    }
    size = 0;
    lastNumber = NONE;
    numberBefore = NONE;
    isOfAState = false;
  }

  private int takeSerial() {
    if (numberBefore == NONE) {
      return lastNumber == NONE ? 0 : takeBits(lastNumber, SOLE_SERIAL_BITS);
    }
    return takeBits(numberBefore, PAIRED_SERIAL_BITS) << PAIRED_SERIAL_BITS
        | takeBits(lastNumber, PAIRED_SERIAL_BITS);
  }

  private int takeBits(int word, int bits) {
    int taken = (int) words[word] & ((1 << bits) - 1);
    words[word] ^= taken;
    return taken;
  }

  /** The first 64 bits. */
  public long high() {
    return high;
  }

  /** The other 32, as a number that is not negative. */
  public long low() {
    return Integer.toUnsignedLong((int) low);
  }
}
