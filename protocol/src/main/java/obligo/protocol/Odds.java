package obligo.protocol;

import java.util.Arrays;

/**
 * How often each symbol has come in one context. Both ends of a session learn it alike. It lists
 * only symbols that have come, the commonest first, so it is small and quick where few do. Any
 * other is an <b>escape</b>, after which the caller spells the symbol and has it {@linkplain #learn
 * learnt}.
 */
final class Odds {
  static final int ESCAPE = -1;

  /** Counts are halved at this total, so that the odds follow a change. */
  private static final int MOST_TOTAL = 1 << 13;

  private static final int HIT = 2;
  private static final long[] NO_ENTRIES = {};

  private final int capacity;

  /** Each has a symbol in its high half, and a count in its low half. */
  private long[] entries = NO_ENTRIES;

  private int size;
  private int escapes = 1;
  private int total = 1;

  /** It has room for every class of {@link MessageWriter#number(Odds, long)} that is likely. */
  Odds() {
    this(48);
  }

  Odds(int capacity) {
    this.capacity = capacity;
  }

  /** Writes a symbol, which is not negative, or else an escape and returns false. */
  boolean write(RangeEncoder out, int symbol) {
    int start = 0;
    for (int at = 0; at < size; at++) {
      long entry = entries[at];
      if ((int) (entry >>> Integer.SIZE) == symbol) {
        out.write(start, (int) entry, total);
        count(at);
        return true;
      }
      start += (int) entry;
    }
    out.write(start, escapes, total);
    countEscape();
    return false;
  }

  /** The next symbol, or {@link #ESCAPE}. */
  int read(RangeDecoder in) {
    int point = in.peek(total);
    int start = 0;
    for (int at = 0; at < size; at++) {
      long entry = entries[at];
      if (point < start + (int) entry) {
        in.take(start, (int) entry);
        count(at);
        return (int) (entry >>> Integer.SIZE);
      }
      start += (int) entry;
    }
    in.take(start, escapes);
    countEscape();
    return ESCAPE;
  }

  /** Adds the symbol that followed an escape. It takes the rarest one's place if need be. */
  void learn(int symbol) {
    if (size == capacity) {
      total -= (int) entries[--size];
    } else if (size == entries.length) {
      entries = Arrays.copyOf(entries, Math.min(capacity, 2 * size + 2));
    }
    entries[size++] = (long) symbol << Integer.SIZE | 1;
    // An escape that is learnt from makes the next one less likely than one that is not.
    if (escapes > 1) {
      escapes--;
    } else {
      grow(1);
    }
  }

  private void countEscape() {
    escapes += HIT;
    grow(HIT);
  }

  private void count(int at) {
    long entry = entries[at] + HIT;
    int place = at;
    for (; place > 0 && (int) entries[place - 1] < (int) entry; place--) {
      entries[place] = entries[place - 1];
    }
    entries[place] = entry;
    grow(HIT);
  }

  private void grow(int added) {
    total += added;
    if (total >= MOST_TOTAL) {
      escapes -= escapes / 2;
      total = escapes;
      for (int at = 0; at < size; at++) {
        entries[at] -= (int) entries[at] / 2;
        total += (int) entries[at];
      }
    }
  }
}
