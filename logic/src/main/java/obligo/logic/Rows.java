package obligo.logic;

import java.util.Arrays;

/**
 * A slot's matches, or the changes of its state. Rows come in any order, and are read in the order
 * of their epochs: {@link #size} and {@link #firstFrom} see to that.
 */
final class Rows {
  private static final int EPOCH = 0;
  private static final int NODE = 1;
  private static final int AMOUNT = 2;
  private static final int DETAIL = 3;
  private static final int RUNNING_TOTAL = 4;
  private static final int WIDTH = 5;

  /** So many may be much of the heap, and leave little of their array unused. */
  private static final int MANY = 1 << 16;

  private long[] cells = new long[2 * WIDTH];
  private int size;
  private boolean sorted = true;

  void clear() {
    size = 0;
    sorted = true;
  }

  void add(long epoch, int node, long amount, long detail) {
    int at = size * WIDTH;
    if (at == cells.length) {
      cells = Arrays.copyOf(cells, (size < MANY ? 2 * size : size + size / 4) * WIDTH);
    }
    sorted = sorted && (size == 0 || epoch(size - 1) <= epoch);
    cells[at + EPOCH] = epoch;
    cells[at + NODE] = node;
    cells[at + AMOUNT] = amount;
    cells[at + DETAIL] = detail;
    cells[at + RUNNING_TOTAL] = totalBefore(size) + amount;
    size++;
  }

  /** As {@link Facts#unmatch}. */
  void takeOne(long epoch, int node) {
    for (int row = firstFrom(epoch); row < size && epoch(row) == epoch; row++) {
      if (node == Facts.ANY_NODE || node == node(row)) {
        if (--cells[row * WIDTH + AMOUNT] == 0) {
          swap(row, --size);
        }
        sorted = false;
        return;
      }
    }
  }

  int size() {
    if (!sorted) {
      sort();
    }
    return size;
  }

  /** As {@link #size}, for one who reads none of them. */
  int count() {
    return size;
  }

  long epoch(int row) {
    return cells[row * WIDTH + EPOCH];
  }

  int node(int row) {
    return (int) cells[row * WIDTH + NODE];
  }

  /** How many events match, or at how many more nodes the state is on. */
  long amount(int row) {
    return cells[row * WIDTH + AMOUNT];
  }

  /** At how many more nodes the state is unknown, or which event matches. */
  long detail(int row) {
    return cells[row * WIDTH + DETAIL];
  }

  /** The sum of the amounts of all earlier rows. */
  long totalBefore(int row) {
    return row == 0 ? 0 : cells[(row - 1) * WIDTH + RUNNING_TOTAL];
  }

  /** The sum of the amounts in these epochs. */
  long total(long from, long to) {
    return totalBefore(firstFrom(to + 1)) - totalBefore(firstFrom(from));
  }

  /** The first row of this epoch or a later one; {@link #size} if there is none. */
  int firstFrom(long epoch) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (epoch(middle) < epoch) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private void sort() {
    it.unimi.dsi.fastutil.Arrays.quickSort(
        0, size, (a, b) -> Long.compare(epoch(a), epoch(b)), this::swap);
    for (int row = 0; row < size; row++) {
      cells[row * WIDTH + RUNNING_TOTAL] = totalBefore(row) + amount(row);
    }
    sorted = true;
  }

  private void swap(int a, int b) {
    for (int column = 0; column < RUNNING_TOTAL; column++) {
      long cell = cells[a * WIDTH + column];
      cells[a * WIDTH + column] = cells[b * WIDTH + column];
      cells[b * WIDTH + column] = cell;
    }
  }
}
