package obligo.monitor.logic;

import java.util.Arrays;

/**
 * The matches that one node has reported. For a query of events, a match is a count of events in an
 * epoch; they come in any order, and may be ahead of the watermark. For a query of a state, it is
 * the value from that epoch on; the value before the first match is {@link #OFF}.
 */
public final class MatchSeries {
  public static final int OFF = 0;
  public static final int ON = 1;
  public static final int UNKNOWN = 2;

  private static final long[] NO_WORDS = {};

  // A match is two words: the epoch, then the query above the amount. Most obligations get just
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

  public int query(int i) {
    return (int) (what(i) >>> 32);
  }

  public int amount(int i) {
    return (int) what(i);
  }

  /** How many events were matched for this query in these epochs. */
  long seen(int query, long first, long last) {
    long seen = size == 0 ? 0 : seenIn(0, query, first, last);
    for (int i = 1; i < size; i++) {
      seen += seenIn(i, query, first, last);
    }
    return seen;
  }

  private int seenIn(int i, int query, long first, long last) {
    return query(i) == query && epoch(i) >= first && epoch(i) <= last ? amount(i) : 0;
  }

  public void addEvents(long epoch, int query, int count) {
    if (endsWith(epoch, query)) {
      set(size - 1, epoch, what(size - 1) + count);
    } else {
      append(epoch, query, count);
    }
  }

  /** Sets a state from this epoch on, in place of anything that was said of later epochs. */
  public void setState(long epoch, int query, int value) {
    while (size > 0 && epoch(size - 1) >= epoch) {
      size--;
    }
    if (value != (size == 0 ? OFF : amount(size - 1))) {
      append(epoch, query, value);
    }
  }

  public void clear() {
    size = 0;
  }

  private boolean endsWith(long epoch, int query) {
    return size > 0 && epoch(size - 1) == epoch && query(size - 1) == query;
  }

  private void append(long epoch, int query, int amount) {
    if (2 * size > others.length) {
      others = Arrays.copyOf(others, Math.max(2, 2 * others.length));
    }
    set(size++, epoch, (long) query << 32 | amount);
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
