package obligo.protocol;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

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

  /** Rows of one rank stay in their order. So do all of a batch that is too large to sort. */
  static RowOrder by(int size, IntToLongFunction rankOf) {
    if (size < 2 || size > 1 << ROW_BITS) {
      return AS_IS;
    }
    long[] ranked = new long[size];
    boolean isSorted = true;
    for (int row = 0; row < size; row++) {
      ranked[row] = rankOf.applyAsLong(row) << ROW_BITS | row;
      isSorted &= row == 0 || ranked[row - 1] < ranked[row];
    }
    if (isSorted) {
      return AS_IS;
    }
    Arrays.sort(ranked);
    int[] rows = new int[size];
    Arrays.setAll(rows, position -> (int) ranked[position] & ((1 << ROW_BITS) - 1));
    return new RowOrder(rows);
  }

  /** Keys of one series come together, in ascending order. */
  public static RowOrder bySeries(int size, IntToLongFunction highOf, IntUnaryOperator lowOf) {
    return by(
        size,
        row -> {
          int low = lowOf.applyAsInt(row);
          long series = KeyDigest.series(highOf.applyAsLong(row), low);
          return series >>> (Long.SIZE - SERIES_BITS) << Integer.SIZE | Integer.toUnsignedLong(low);
        });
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
