package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.Arrays;

/** Sums of amounts, by epoch. */
final class EpochSums {
  private static final long[] NONE = {};

  private long[] epochs = NONE;
  private long[] amounts = NONE;
  private int size;

  void add(long epoch, long amount) {
    boolean isLatest = size == 0 || epoch > epochs[size - 1];
    int at = isLatest ? -size - 1 : Arrays.binarySearch(epochs, 0, size, epoch);
    if (at >= 0) {
      amounts[at] += amount;
      return;
    }
    at = -at - 1;
    if (size == epochs.length) {
      epochs = Arrays.copyOf(epochs, 2 * size + 6);
      amounts = Arrays.copyOf(amounts, 2 * size + 6);
    }
    System.arraycopy(epochs, at, epochs, at + 1, size - at);
    System.arraycopy(amounts, at, amounts, at + 1, size - at);
    epochs[at] = epoch;
    amounts[at] = amount;
    size++;
  }

  /** Adds another's amounts in one pass. Adding them singly would move the rest for each. */
  void addAll(EpochSums other) {
    if (other.size == 0) {
      return;
    }
    long[] allEpochs = new long[size + other.size];
    long[] allAmounts = new long[allEpochs.length];
    int all = 0;
    for (int mine = 0, theirs = 0; mine < size || theirs < other.size; all++) {
      long epoch = Math.min(epochAt(mine), other.epochAt(theirs));
      allEpochs[all] = epoch;
      allAmounts[all] += epochAt(mine) == epoch ? amounts[mine++] : 0;
      allAmounts[all] += other.epochAt(theirs) == epoch ? other.amounts[theirs++] : 0;
    }
    epochs = allEpochs;
    amounts = allAmounts;
    size = all;
  }

  /** Visits those of these epochs that have an amount, in ascending order. */
  void forEachIn(EpochSet wanted, LongLongBiConsumer visitor) {
    for (int i = 0; i < size; i++) {
      if (wanted.contains(epochs[i])) {
        visitor.accept(epochs[i], amounts[i]);
      }
    }
  }

  private long epochAt(int i) {
    return i < size ? epochs[i] : Long.MAX_VALUE;
  }

  /** Raises the running total by one from {@code start}, and lowers it again at {@code end}. */
  void cover(long start, long end) {
    if (start < end) {
      add(start, 1);
      if (end < FOREVER) {
        add(end, -1);
      }
    }
  }

  /** The epochs at which the running total is at least {@code least}, which is positive. */
  EpochSet whereTotalReaches(long least) {
    EpochSet.Builder out = new EpochSet.Builder();
    long total = 0;
    for (int i = 0; i < size; i++) {
      total += amounts[i];
      if (total >= least) {
        out.add(epochs[i], i + 1 < size ? epochs[i + 1] : FOREVER);
      }
    }
    return out.build();
  }

  /** The epochs t for which the amounts of t+from..t+to come to at least {@code least}. */
  EpochSet whereWindowReaches(long from, long to, long least) {
    EpochSet.Builder out = new EpochSet.Builder();
    long sum = 0;
    int next = 0;
    for (int first = 0; first < size; sum -= amounts[first++]) {
      while (sum < least && next < size) {
        sum += amounts[next++];
      }
      if (sum >= least) {
        out.add(epochs[next - 1] - to, epochs[first] - from + 1);
      }
    }
    return out.build();
  }
}
