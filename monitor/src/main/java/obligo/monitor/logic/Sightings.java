package obligo.monitor.logic;

import java.util.Arrays;

/**
 * What one witness has reported. For a probe of events, a sighting is how many matched in an epoch;
 * they come in any order, and may be ahead of the watermark. For a probe of a state, it is the
 * value from that epoch on; the value before the first sighting is {@link #OFF}.
 */
public final class Sightings {
  public static final int OFF = 0;
  public static final int ON = 1;
  public static final int UNKNOWN = 2;

  private static final long[] NO_WORDS = {};

  // A sighting is two words: the epoch, then the probe above the amount. Most obligations get just
  // one, so the first needs no array.
  private long firstEpoch;
  private long firstWhat;
  private long[] others = NO_WORDS;
  private int size;

  public int size() {
    return size;
  }

  public long epoch(int i) {
    return i == 0 ? firstEpoch : others[2 * i - 2];
  }

  public int probe(int i) {
    return (int) (what(i) >>> 32);
  }

  public int amount(int i) {
    return (int) what(i);
  }

  /** How many events were sighted for this probe in these epochs. */
  long seen(int probe, long first, long last) {
    long seen = size == 0 ? 0 : seenIn(0, probe, first, last);
    for (int i = 1; i < size; i++) {
      seen += seenIn(i, probe, first, last);
    }
    return seen;
  }

  private int seenIn(int i, int probe, long first, long last) {
    return probe(i) == probe && epoch(i) >= first && epoch(i) <= last ? amount(i) : 0;
  }

  public void addEvents(long epoch, int probe, int count) {
    if (endsWith(epoch, probe)) {
      set(size - 1, epoch, what(size - 1) + count);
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

  public void clear() {
    size = 0;
  }

  private boolean endsWith(long epoch, int probe) {
    return size > 0 && epoch(size - 1) == epoch && probe(size - 1) == probe;
  }

  private void append(long epoch, int probe, int amount) {
    if (2 * size > others.length) {
      others = Arrays.copyOf(others, Math.max(2, 2 * others.length));
    }
    set(size++, epoch, (long) probe << 32 | amount);
  }

  private long what(int i) {
    return i == 0 ? firstWhat : others[2 * i - 1];
  }

  private void set(int i, long epoch, long what) {
    if (i == 0) {
      firstEpoch = epoch;
      firstWhat = what;
    } else {
      others[2 * i - 2] = epoch;
      others[2 * i - 1] = what;
    }
  }
}
