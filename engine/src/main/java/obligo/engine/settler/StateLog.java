package obligo.engine.settler;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import obligo.state.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The values that a state's keys were given, as rows in the order of their epochs. A key has at
 * most one in an epoch. Its rows are chained from the newest back, and an open hash table in the
 * order of the keys' first bits has the newest.
 *
 * <pre>
 * row | digest, high 64 | low 32, the key's earlier row 32 | epoch 62, value 2 | its earlier rows 32, leap 32 |
 * </pre>
 *
 * <p>A leap is to a row further back, such that any is reached in a logarithmic number of steps.
 */
final class StateLog {
  static final int NONE = -1;

  /** With its share of the table, and of the room that is not used yet. */
  static final int ROW_BYTES = 52;

  private static final int WIDTH = 4;
  private static final int VALUE_BITS = 2;

  private long[] words = {};

  /** Each cell has a row plus one. */
  private int[] table = new int[2];

  private int size;
  private int keys;

  /** The rows and then the table, two cells to a word, once it is on the disk. */
  private Scratch.@Nullable Words saved;

  private int cells = table.length;

  /** Moves to the disk if there is room. It is an error to set a key after that. */
  boolean moveTo(Scratch scratch) {
    saved =
        scratch.save(
            out -> {
              Arrays.stream(words, 0, size * WIDTH).forEach(out);
              for (int cell = 0; cell < cells; cell += 2) {
                out.accept((long) table[cell + 1] << Integer.SIZE | table[cell]);
              }
            });
    if (saved != null) {
      words = new long[0];
      table = new int[0];
    }
    return saved != null;
  }

  /** Gives its room on the disk back. */
  void release() {
    if (saved != null) {
      saved.release();
    }
  }

  private long word(int row, int column) {
    return saved == null ? words[row * WIDTH + column] : saved.get((long) row * WIDTH + column);
  }

  /** The row that a cell of the table has, or {@link #NONE}. */
  private int rowIn(int cell) {
    return saved == null
        ? table[cell] - 1
        : (int) (saved.get((long) size * WIDTH + (cell >> 1)) >>> ((cell & 1) * Integer.SIZE)) - 1;
  }

  int size() {
    return size;
  }

  int keys() {
    return keys;
  }

  /** It is an error to set a key in an epoch before that of the last row. */
  void set(long high, int low, long epoch, int value) {
    int cell = cellOf(high, low);
    int earlier = table[cell] - 1;
    if (earlier != NONE && epoch(earlier) == epoch) {
      words[earlier * WIDTH + 2] = epoch << VALUE_BITS | value;
      return;
    }
    if (size * WIDTH == words.length) {
      words = Arrays.copyOf(words, (size + size / 2 + 2) * WIDTH);
    }
    words[size * WIDTH] = high;
    words[size * WIDTH + 1] = (long) low << Integer.SIZE | Integer.toUnsignedLong(earlier);
    words[size * WIDTH + 2] = epoch << VALUE_BITS | value;
    words[size * WIDTH + 3] =
        earlier == NONE ? size : (depth(earlier) + 1L) << Integer.SIZE | leapAfter(earlier);
    table[cell] = ++size;
    if (earlier == NONE && 2 * ++keys > cells) {
      cells *= 2;
      table = new int[cells];
      for (int row = 0; row < size; row++) {
        table[cellOf(high(row), low(row))] = row + 1;
      }
    }
  }

  private int leapAfter(int earlier) {
    int leap = leap(earlier);
    return depth(earlier) - depth(leap) == depth(leap) - depth(leap(leap)) ? leap(leap) : earlier;
  }

  private int depth(int row) {
    return (int) (word(row, 3) >>> Integer.SIZE);
  }

  private int leap(int row) {
    return (int) word(row, 3);
  }

  /** Of a key's rows up to this one, the last in or before an epoch, or {@link #NONE}. */
  int lastThrough(int newest, long epoch) {
    int row = newest;
    while (row != NONE && epoch(row) > epoch) {
      row = stepBack(row, epoch);
    }
    return row;
  }

  /** Of a key's rows up to this one, the epoch of the first after another, or else the greatest. */
  long firstEpochAfter(int newest, long epoch) {
    long first = Long.MAX_VALUE;
    for (int row = newest; row != NONE && epoch(row) > epoch; row = stepBack(row, epoch)) {
      first = epoch(row);
    }
    return first;
  }

  /** It passes over no row that is the first after an epoch. */
  private int stepBack(int row, long epoch) {
    return leap(row) < earlier(row) && epoch(leap(row)) > epoch ? leap(row) : earlier(row);
  }

  /** A key's newest row, or {@link #NONE}. */
  int newest(long high, int low) {
    return rowIn(cellOf(high, low));
  }

  /** The same for any key that begins with so many first bits of this word. */
  int newestWithPrefix(long prefix, int bits) {
    long rest = -1L >>> bits;
    int last = homeOf(prefix | rest);
    for (int at = homeOf(prefix & ~rest); ; at++) {
      int row = rowIn(at & (cells - 1));
      if (row == NONE ? at >= last : ((high(row) ^ prefix) & ~rest) == 0) {
        return row;
      }
    }
  }

  /** Reads what a search for this key will into the cache. The result means nothing. */
  long touch(long high) {
    return size == 0 ? 0 : high(Math.max(0, rowIn(homeOf(high))));
  }

  /** The first row of this epoch or a later one, or the size. Recent ones are found soonest. */
  int firstRowFrom(long epoch) {
    int least = size;
    int most = size;
    for (int stride = 1; least > 0 && epoch(least - 1) >= epoch; stride *= 2) {
      most = least - 1;
      least = Math.max(0, least - stride);
    }
    while (least < most) {
      int middle = (least + most) >>> 1;
      if (epoch(middle) < epoch) {
        least = middle + 1;
      } else {
        most = middle;
      }
    }
    return least;
  }

  long high(int row) {
    return word(row, 0);
  }

  int low(int row) {
    return (int) (word(row, 1) >>> Integer.SIZE);
  }

  /** The row of the same key before this one, or {@link #NONE}. */
  int earlier(int row) {
    return (int) word(row, 1);
  }

  /** The row of the same key so many before this one, or {@link #NONE}. */
  int earlierBy(int row, int steps) {
    int found = depth(row) < steps ? NONE : row;
    for (int left = steps; left > 0 && found != NONE; left--) {
      found = earlier(found);
    }
    return found;
  }

  long epoch(int row) {
    return word(row, 2) >> VALUE_BITS;
  }

  int value(int row) {
    return (int) word(row, 2) & ((1 << VALUE_BITS) - 1);
  }

  /** Of the rows before this one, those that are their keys' last. */
  BitSet inForceBefore(int end) {
    var inForce = new BitSet(end);
    inForce.set(0, end);
    for (int row = 0; row < end; row++) {
      if (earlier(row) != NONE) {
        inForce.clear(earlier(row));
      }
    }
    return inForce;
  }

  /** A log of only the chosen rows. */
  StateLog with(IntPredicate chosen) {
    var kept = new StateLog();
    for (int row = 0; row < size; row++) {
      if (chosen.test(row)) {
        kept.set(high(row), low(row), epoch(row), value(row));
      }
    }
    return kept;
  }

  private int cellOf(long high, int low) {
    for (int at = homeOf(high); ; at = (at + 1) & (cells - 1)) {
      int row = rowIn(at);
      if (row == NONE || (high(row) == high && low(row) == low)) {
        return at;
      }
    }
  }

  private int homeOf(long high) {
    return (int) Math.unsignedMultiplyHigh(high, cells);
  }
}
