package obligo.protocol;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import obligo.model.Epochs;

/**
 * The epochs in which silence may decide something for a batch: the last one of a window that is
 * due at its end, and every one of any other window.
 */
public final class DueEpochs {
  private static final long[] NONE = {};

  /** If they all lie within 64 epochs, as most do, each is a bit. The highest is the last epoch. */
  private final long bits;

  private final long last;

  /** Otherwise these are the ends of ranges that do not overlap, in ascending order. */
  private final long[] firsts;

  private final long[] lasts;

  public DueEpochs(Obligations batch) {
    last = batch.lastEpoch();
    bits = bitsOf(batch);
    if (bits != 0 || batch.isPaced()) {
      firsts = bits != 0 ? NONE : new long[] {batch.firstEpoch()};
      lasts = bits != 0 ? NONE : new long[] {last};
      return;
    }
    var ranges = new Long2LongOpenHashMap();
    ranges.defaultReturnValue(-1);
    for (int row = 0; row < batch.size(); row++) {
      long first = firstOf(batch, row);
      if (ranges.get(first) < batch.to(row)) {
        ranges.put(first, batch.to(row));
      }
    }
    var starts = new LongArrayList();
    var ends = new LongArrayList();
    long[] ascending = ranges.keySet().toLongArray();
    Arrays.sort(ascending);
    for (long first : ascending) {
      if (!ends.isEmpty() && first <= ends.topLong() + 1) {
        ends.push(Math.max(ends.popLong(), ranges.get(first)));
      } else {
        starts.push(first);
        ends.push(ranges.get(first));
      }
    }
    firsts = starts.toLongArray();
    lasts = ends.toLongArray();
  }

  /** The first one after an epoch, or {@link Epochs#FOREVER}. */
  public long after(long epoch) {
    if (epoch >= last) {
      return Epochs.FOREVER;
    } else if (bits != 0) {
      long later = last - epoch >= Long.SIZE ? bits : bits & -1L << (epoch - last);
      return last - (Long.SIZE - 1) + Long.numberOfTrailingZeros(later);
    }
    int found = Arrays.binarySearch(lasts, epoch);
    int range = found >= 0 ? found + 1 : -found - 1;
    return Math.max(firsts[range], epoch + 1);
  }

  /** 0 if they do not fit. */
  private static long bitsOf(Obligations batch) {
    long lowest = batch.lastEpoch() - (Long.SIZE - 1);
    if (batch.isPaced()) {
      return batch.firstEpoch() < lowest ? 0 : -1L << (batch.firstEpoch() - lowest);
    }
    long bits = 0;
    for (int row = 0; row < batch.size(); row++) {
      long first = firstOf(batch, row);
      if (first < lowest) {
        return 0;
      }
      bits |= -1L << (first - lowest) & -1L >>> (batch.lastEpoch() - batch.to(row));
    }
    return bits;
  }

  private static long firstOf(Obligations batch, int row) {
    return batch.isDueAtEnd(row) ? batch.to(row) : batch.from(row);
  }
}
