package obligo.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.SplittableRandom;
import obligo.planner.ValueSink;

/**
 * Digests a key to 96 bits, by two universal hash functions that the cluster's secret chooses. Give
 * it the key's values, call {@link #finish}, and read the two parts. One thread uses it.
 *
 * <p>Checkpoints know the keys of states only by these digests, so they must never change.
 * docs/internals.md derives the chance that two keys have the same one.
 */
public final class KeyDigest implements ValueSink {
  private final Hasher64 first;
  private final Hasher64 second;
  private int words;
  private long unpaired;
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

  @Override
  public void word(long word) {
    if (++words % 2 == 1) {
      unpaired = word;
    } else if (words == 2) {
      high = first.hashLongLongToLong(unpaired, word);
      low = second.hashLongLongToLong(unpaired, word);
    } else {
      high = first.hashLongLongLongToLong(high, unpaired, word);
      low = second.hashLongLongLongToLong(low, unpaired, word);
    }
  }

  @Override
  public void text(String text) {
    word(first.hashCharsToLong(text));
    word(second.hashCharsToLong(text));
  }

  /** Ends this key, and makes ready for the next. */
  public void finish() {
    while (words == 0 || words % 2 == 1) {
      word(0);
    }
    words = 0;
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
