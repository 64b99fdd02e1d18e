package obligo.monitor.letters;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;

/** Sorts the items of a letter. Plain numbers sort several times faster than objects do. */
final class Sorting {
  private static final int PLACE_BITS = 20;
  private static final int FEW = 32;

  private Sorting() {}

  /** Sorts a list as {@link #order} says. */
  static <T> void sort(List<T> items, ToLongFunction<T> rough, Comparator<T> order) {
    List<T> unsorted = new ArrayList<>(items);
    int[] places =
        order(
            items.size(),
            place -> rough.applyAsLong(unsorted.get(place)),
            (left, right) -> order.compare(unsorted.get(left), unsorted.get(right)));
    for (int i = 0; i < places.length; i++) {
      items.set(i, unsorted.get(places[i]));
    }
  }

  /**
   * The places of so many items, in order. Stable, if items that compare equal have the same rough
   * key.
   *
   * @param rough all but its last {@link #PLACE_BITS} bits nearly give the order, so that the
   *     comparator has little left to do
   */
  static int[] order(int size, IntToLongFunction rough, IntComparator order) {
    int[] places = new int[size];
    Arrays.setAll(places, place -> place);
    if (size > FEW && size <= 1 << PLACE_BITS) {
      long[] keys = new long[size];
      Arrays.setAll(keys, place -> (rough.applyAsLong(place) & -1L << PLACE_BITS) | place);
      Arrays.sort(keys);
      Arrays.setAll(places, i -> (int) keys[i] & ((1 << PLACE_BITS) - 1));
    }
    IntArrays.stableSort(places, order);
    return places;
  }
}
