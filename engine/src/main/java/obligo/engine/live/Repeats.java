package obligo.engine.live;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Remembers the last of a slab's obligations or instances that had each hash. It may forget one, or
 * name another, which costs only a chance to share.
 */
final class Repeats {
  private long[] cells = {};
  private int mask;

  /** Forgets all, and makes room for so many. */
  void reset(int expected) {
    int size = HashCommon.nextPowerOfTwo(expected + 1);
    if (size > cells.length) {
      cells = new long[size];
    }
    mask = size - 1;
    Arrays.fill(cells, 0, size, Slab.NONE);
  }

  /** Returns {@link Slab#NONE} if it knows of none. */
  int get(long hash) {
    long cell = cells[(int) hash & mask];
    return (cell ^ hash) >>> Integer.SIZE == 0 ? (int) cell : Slab.NONE;
  }

  void put(long hash, int value) {
    cells[(int) hash & mask] = (hash & -1L << Integer.SIZE) | value;
  }
}
