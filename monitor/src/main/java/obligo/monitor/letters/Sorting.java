package obligo.monitor.letters;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** Sorts the items of a letter. Plain numbers sort several times faster than objects do. */
final class Sorting {
  private static final int PLACE_BITS = 20;
  private static final int FEW = 32;

  private Sorting() {}

  /**
   * Stable, if items that compare equal have the same rough key.
   *
   * @param rough all but its last {@link #PLACE_BITS} bits nearly give the order, so that the
   *     comparator has little left to do
   */
  static <T> void sort(List<T> items, ToLongFunction<T> rough, Comparator<T> order) {
    if (items.size() > FEW && items.size() <= 1 << PLACE_BITS) {
      List<T> unsorted = new ArrayList<>(items);
      long[] keys = new long[items.size()];
      for (int i = 0; i < keys.length; i++) {
        keys[i] = (rough.applyAsLong(unsorted.get(i)) & -1L << PLACE_BITS) | i;
      }
      Arrays.sort(keys);
      for (int i = 0; i < keys.length; i++) {
        items.set(i, unsorted.get((int) keys[i] & ((1 << PLACE_BITS) - 1)));
      }
    }
    items.sort(order);
  }
}
