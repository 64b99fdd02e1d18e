package obligo.engine.join;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import obligo.model.Epochs;
import obligo.protocol.Obligations;

/**
 * The epochs in which silence may decide something for a batch: the last one of a window that is
 * due at its end, and every one of any other window.
 */
public final class DueEpochs {
  /** The ends of ranges that do not overlap, in ascending order. */
  private final long[] firsts;

  private final long[] lasts;

  public DueEpochs(Obligations batch) {
    if (batch.isPaced()) {
      firsts = new long[] {batch.firstEpoch()};
      lasts = new long[] {batch.lastEpoch()};
      return;
    }
    var ranges = new Long2LongAVLTreeMap();
    ranges.defaultReturnValue(-1);
    for (int row = 0; row < batch.size(); row++) {
      long first = batch.isDueAtEnd(row) ? batch.to(row) : batch.from(row);
      if (ranges.get(first) < batch.to(row)) {
        ranges.put(first, batch.to(row));
      }
    }
    var starts = new LongArrayList();
    var ends = new LongArrayList();
    for (var range : ranges.long2LongEntrySet()) {
      if (!ends.isEmpty() && range.getLongKey() <= ends.topLong() + 1) {
        ends.push(Math.max(ends.popLong(), range.getLongValue()));
      } else {
        starts.push(range.getLongKey());
        ends.push(range.getLongValue());
      }
    }
    firsts = starts.toLongArray();
    lasts = ends.toLongArray();
  }

  /** The first one after an epoch, or {@link Epochs#FOREVER}. */
  public long after(long epoch) {
    int range = countThrough(lasts, epoch);
    return range == lasts.length ? Epochs.FOREVER : Math.max(firsts[range], epoch + 1);
  }

  private static int countThrough(long[] ascending, long epoch) {
    int found = Arrays.binarySearch(ascending, epoch);
    return found >= 0 ? found + 1 : -found - 1;
  }
}
