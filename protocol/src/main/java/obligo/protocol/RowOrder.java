package obligo.protocol;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * The order in which a batch's rows were sent. Sorted keys are short steps apart, which saves
 * nearly the logarithm of their count on each. The peer knows each row only by its position.
 */
public final class RowOrder {
  public static final RowOrder AS_IS = new RowOrder(new int[0]);

  /** A rank has so many bits for a key's series, and then its low 32. */
  private static final int SERIES_BITS = 12;

  private static final int ROW_BITS = Integer.SIZE - 1 - SERIES_BITS;

  private final int[] rows;

  private RowOrder(int[] rows) {
    this.rows = rows;
  }

  /** A function that ranks rows may give this for one that goes with the row before. */
  static final long AS_BEFORE = -1;

  /** Rows of one rank stay in their order. So do all of a batch that is too large to sort. */
  static RowOrder by(int size, IntToLongFunction rankOf) {
    if (size < 2 || size > 1 << ROW_BITS) {
      return AS_IS;
    }
    long[] ranked = new long[size];
    boolean[] isLed = new boolean[size + 1];
    int leaders = 0;
    boolean isSorted = true;
    for (int row = 0; row < size; row++) {
      long rank = rankOf.applyAsLong(row);
      isLed[row] = rank == AS_BEFORE;
      if (!isLed[row]) {
        ranked[leaders] = rank << ROW_BITS | row;
        isSorted &= leaders == 0 || ranked[leaders - 1] < ranked[leaders];
        leaders++;
      }
    }
    if (isSorted) {
      return AS_IS;
    }
    Arrays.sort(ranked, 0, leaders);
    int[] rows = new int[size];
    for (int leader = 0, position = 0; leader < leaders; leader++) {
      int row = (int) ranked[leader] & ((1 << ROW_BITS) - 1);
      do {
        rows[position++] = row++;
      } while (isLed[row]);
    }
    return new RowOrder(rows);
  }

  /** The asker's row. A position beyond the batch gives a row beyond it. */
  public int rowAt(int position) {
    return position < rows.length ? rows[position] : position;
  }

  /** Makes matches that name positions name the asker's rows. */
  public void restore(Matches matches) {
    for (int at = 0; at < matches.size() && rows.length > 0 && !matches.hasKeys(); at++) {
      matches.setObligation(at, rowAt(matches.obligation(at)));
    }
  }
}
