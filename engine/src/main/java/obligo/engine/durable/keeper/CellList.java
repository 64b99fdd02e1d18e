package obligo.engine.durable.keeper;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/** {@link KeyCells} in the order in which they came, so that a member is sent those it lacks. */
final class CellList {
  private final KeyCells set = new KeyCells();
  private final IntList inOrder = new IntArrayList();

  /** Most members lack the same cells. */
  private IntList lastSorted = IntList.of();

  private int endOfLastSorted;

  void add(int cell) {
    if (set.add(cell)) {
      inOrder.add(cell);
    }
  }

  int size() {
    return inOrder.size();
  }

  /** All but the first so many, in ascending order. Nobody changes the list. */
  IntList sortedAfter(int known) {
    if (endOfLastSorted != size() || lastSorted.size() != size() - known) {
      lastSorted = new IntArrayList(inOrder.subList(known, size()));
      lastSorted.unstableSort(null);
      endOfLastSorted = size();
    }
    return lastSorted;
  }
}
