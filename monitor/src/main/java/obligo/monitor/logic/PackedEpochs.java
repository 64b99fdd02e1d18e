package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;

import java.util.BitSet;

/** A set of epochs that is kept for long. It takes a bit for each epoch, or else 16 bytes a run. */
final class PackedEpochs {
  static final int BYTES_A_RUN = 2 * Long.BYTES;

  private static final int BYTES_OF_THE_OBJECTS = 96;

  /** The epochs from {@link #first} on, if bits are the smaller form. */
  private BitSet bits = new BitSet(0);

  /** The later ones. The last run is always here, since it may have no end. */
  private EpochSet runs = EpochSet.NONE;

  private long first = FOREVER;

  /** Neither form is ever changed in place, so both can be shared. */
  PackedEpochs copy() {
    var copy = new PackedEpochs();
    copy.bits = bits;
    copy.runs = runs;
    copy.first = first;
    return copy;
  }

  void addAll(EpochSet more) {
    if (!more.isEmpty()) {
      pack(unpack().union(more));
    }
  }

  void forgetBefore(long epoch) {
    if (epoch > first) {
      pack(unpack().intersection(EpochSet.of(epoch, FOREVER)));
    }
  }

  EpochSet unpack() {
    var all = new EpochSet.Builder();
    for (int start = bits.nextSetBit(0); start >= 0; ) {
      int end = bits.nextClearBit(start);
      all.add(first + start, first + end);
      start = bits.nextSetBit(end);
    }
    return all.build().union(runs);
  }

  long bytes() {
    return BYTES_OF_THE_OBJECTS + bits.size() / Byte.SIZE + (long) BYTES_A_RUN * runs.runs();
  }

  private void pack(EpochSet all) {
    int last = all.runs() - 1;
    first = all.ceiling(0);
    long epochs = last > 0 ? all.end(last - 1) - first : FOREVER;
    boolean isDense = epochs < Math.min(Integer.MAX_VALUE, (long) Byte.SIZE * BYTES_A_RUN * last);
    bits = new BitSet(isDense ? (int) epochs : 0);
    for (int run = 0; isDense && run < last; run++) {
      bits.set((int) (all.start(run) - first), (int) (all.end(run) - first));
    }
    runs = isDense ? EpochSet.of(all.start(last), all.end(last)) : all;
  }
}
