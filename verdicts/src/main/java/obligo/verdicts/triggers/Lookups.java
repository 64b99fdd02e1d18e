package obligo.verdicts.triggers;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * What recent events were found to trigger, by their type and cells. Events crowd into few cells,
 * so most are spared the sieves. A newer lookup takes the place of an older one.
 */
final class Lookups {
  private final int axes;

  /** For each place, a type and then its cells. */
  private final int[] rows;

  private final int[] @Nullable [] rules;

  /** There are a power of two of {@code places}. */
  Lookups(int places, int axes) {
    this.axes = axes;
    this.rows = new int[places * (1 + axes)];
    this.rules = new int[places][];
  }

  int places() {
    return rules.length;
  }

  int placeOf(int type, int[] cells, int used) {
    int hash = type;
    for (int axis = 0; axis < used; axis++) {
      hash = HashCommon.mix(hash) + cells[axis];
    }
    return HashCommon.mix(hash) & (rules.length - 1);
  }

  /** The rules, if this place has these cells. */
  int @Nullable [] get(int place, int type, int[] cells, int used) {
    int row = place * (1 + axes);
    int difference = rows[row] ^ type;
    for (int axis = 0; axis < used; axis++) {
      difference |= rows[row + 1 + axis] ^ cells[axis];
    }
    return difference == 0 ? rules[place] : null;
  }

  void put(int place, int type, int[] cells, int used, int[] found) {
    int row = place * (1 + axes);
    rows[row] = type;
    for (int axis = 0; axis < used; axis++) {
      rows[row + 1 + axis] = cells[axis];
    }
    rules[place] = found;
  }
}
