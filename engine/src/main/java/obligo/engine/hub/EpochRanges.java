package obligo.engine.hub;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A set of epochs, held as ranges that do not touch. */
final class EpochRanges {
  /** Takes the epochs from one through another. */
  interface Visitor {
    Visitor NONE = (_, _) -> {};

    void accept(long from, long to);
  }

  /** The first and the last epoch of each range, in ascending order. */
  private final LongArrayList bounds = new LongArrayList(2);

  /** Adds a range, and gives the parts of it that are new. */
  void add(long from, long to, Visitor fresh) {
    int first = firstThatReaches(from - 1);
    int end = first;
    long unseen = from;
    for (; end < bounds.size() && bounds.getLong(end) <= to + 1; end += 2) {
      if (bounds.getLong(end) > unseen) {
        fresh.accept(unseen, bounds.getLong(end) - 1);
      }
      unseen = bounds.getLong(end + 1) + 1;
    }
    if (unseen <= to) {
      fresh.accept(unseen, to);
    }
    if (end == first) {
      bounds.addElements(first, new long[] {from, to});
    } else {
      bounds.set(first, Math.min(from, bounds.getLong(first)));
      bounds.set(first + 1, Math.max(to, unseen - 1));
      bounds.removeElements(first + 2, end);
    }
  }

  /** Whether some range begins by {@code to}, and ends at {@code from} or later. */
  boolean reaches(long from, long to) {
    int range = firstThatReaches(from);
    return range < bounds.size() && bounds.getLong(range) <= to;
  }

  void forEach(Visitor visitor) {
    for (int range = 0; range < bounds.size(); range += 2) {
      visitor.accept(bounds.getLong(range), bounds.getLong(range + 1));
    }
  }

  /** Forgets the ranges that end before an epoch. */
  void forgetBefore(long epoch) {
    bounds.removeElements(0, firstThatReaches(epoch));
  }

  boolean isEmpty() {
    return bounds.isEmpty();
  }

  void clear() {
    bounds.clear();
  }

  private int firstThatReaches(long epoch) {
    int low = 0;
    for (int high = bounds.size() / 2; low < high; ) {
      int middle = (low + high) >>> 1;
      if (bounds.getLong(2 * middle + 1) < epoch) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return 2 * low;
  }
}
