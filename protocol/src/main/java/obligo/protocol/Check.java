package obligo.protocol;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * 64 bits that stand for a list of whole keys, so that two monitors can see that they mean the same
 * ones. The order counts: under a sum, two keys that were taken for each other would cancel.
 */
public final class Check {
  /** The value of an empty list, and of no other. */
  public static final long NONE = 0;

  private long value = NONE;

  /** Takes a key, as its {@link Matches#witnessOf witness}. */
  public void add(long witness) {
    value = HashCommon.murmurHash3(value + witness);
    value += value == NONE ? 1 : 0;
  }

  public long value() {
    return value;
  }
}
