package obligo.protocol;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.SplittableRandom;
import obligo.planner.ValueSink;

/**
 * Digests a key to two words, by two universal hash functions that the cluster's secret chooses.
 * Give it the key's values, call {@link #finish}, and read the halves. One thread uses it.
 */
public final class KeyDigest implements ValueSink {
  private final HashStream64 first;
  private final HashStream64 second;
  private long high;
  private long low;

  public KeyDigest(long secret) {
    var seeds = new SplittableRandom(secret);
    first = stream(seeds);
    second = stream(seeds);
  }

  private static HashStream64 stream(SplittableRandom seeds) {
    return Hashing.polymurHash2_0(seeds.nextLong(), seeds.nextLong(), seeds.nextLong())
        .hashStream();
  }

  @Override
  public void word(long word) {
    first.putLong(word);
    second.putLong(word);
  }

  @Override
  public void text(String text) {
    first.putString(text);
    second.putString(text);
  }

  /** Ends this key, and makes ready for the next. */
  public void finish() {
    high = first.getAsLong();
    low = second.getAsLong();
    first.reset();
    second.reset();
  }

  public long high() {
    return high;
  }

  public long low() {
    return low;
  }
}
