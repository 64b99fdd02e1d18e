package obligo.monitor.logic;

import java.util.Arrays;

/**
 * What one node has reported for one obligation. For a probe of events, a sighting is how many
 * matched in an epoch. For a probe of a state, it is the value from that epoch on; the value before
 * the first sighting is {@link #OFF}.
 */
public final class Sightings {
  public static final int OFF = 0;
  public static final int ON = 1;
  public static final int UNKNOWN = 2;

  /** Shared by the many obligations that never get an answer. */
  public static final Sightings NONE = new Sightings();

  /** Two words each: the epoch, then the probe above the amount. */
  private long[] words = new long[2];

  private int size;

  public int size() {
    return size;
  }

  public long epoch(int i) {
    return words[2 * i];
  }

  public int probe(int i) {
    return (int) (words[2 * i + 1] >>> 32);
  }

  public int amount(int i) {
    return (int) words[2 * i + 1];
  }

  public void addEvents(long epoch, int probe, int count) {
    if (endsWith(epoch, probe)) {
      words[2 * size - 1] += count;
    } else {
      append(epoch, probe, count);
    }
  }

  /** Sets a state from this epoch on, in place of anything that was said of later epochs. */
  public void setState(long epoch, int probe, int value) {
    while (size > 0 && epoch(size - 1) >= epoch) {
      size--;
    }
    if (value != (size == 0 ? OFF : amount(size - 1))) {
      append(epoch, probe, value);
    }
  }

  /** Drops what cannot matter from this epoch on. */
  public void forgetBefore(long epoch, boolean ofState) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      boolean stillInForce = ofState && amount(i) != OFF && (i + 1 == size || epoch(i + 1) > epoch);
      if (epoch(i) >= epoch || stillInForce) {
        System.arraycopy(words, 2 * i, words, 2 * kept++, 2);
      }
    }
    size = kept;
  }

  private boolean endsWith(long epoch, int probe) {
    return size > 0 && epoch(size - 1) == epoch && probe(size - 1) == probe;
  }

  private void append(long epoch, int probe, int amount) {
    if (2 * size == words.length) {
      words = Arrays.copyOf(words, 4 * size);
    }
    words[2 * size] = epoch;
    words[2 * size++ + 1] = (long) probe << 32 | amount;
  }
}
