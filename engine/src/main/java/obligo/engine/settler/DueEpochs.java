package obligo.engine.settler;

import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import obligo.model.Epochs;

/** The epochs in which silence may decide something for a batch. They are read in order. */
final class DueEpochs {
  /** The last epoch of each range, by its first. Ranges may overlap. */
  private final Long2LongAVLTreeMap ranges = new Long2LongAVLTreeMap();

  DueEpochs() {
    ranges.defaultReturnValue(-1);
  }

  void add(long from, long to) {
    if (ranges.get(from) < to) {
      ranges.put(from, to);
    }
  }

  /** The first one after an epoch, which must be no earlier than at the last call. */
  long after(long epoch) {
    while (!ranges.isEmpty()) {
      long from = ranges.firstLongKey();
      if (ranges.get(from) > epoch) {
        return Math.max(from, epoch + 1);
      }
      ranges.remove(from);
    }
    return Epochs.FOREVER;
  }
}
