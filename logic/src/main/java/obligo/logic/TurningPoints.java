package obligo.logic;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * The epochs of a range on either side of which a value may jump: where the end of some window
 * meets a fact. Between two of them its truth stays the same, and the watermark that proves it
 * stands still or moves with the epoch. So a few samples give its whole signal.
 */
final class TurningPoints {
  private final long first;
  private final long last;
  private final Assumptions assumed;
  private final LongSet epochs = new LongOpenHashSet();

  TurningPoints(long first, long last, Assumptions assumed) {
    this.first = first;
    this.last = last;
    this.assumed = assumed;
    epochs.add(first);
    epochs.add(last);
  }

  /** Adds the epochs from which any of the slot's facts lies at one of these ascending offsets. */
  void add(SlotFacts facts, long[] offsets) {
    Rows rows = facts.rows();
    int row = 0;
    for (int i = 0; i < offsets.length && row < rows.size(); i++) {
      row = Math.max(row, rows.firstFrom(first + offsets[i] - 1));
      for (; row < rows.size() && rows.epoch(row) <= last + offsets[i] + 1; row++) {
        add(rows.epoch(row), offsets);
      }
    }
    if (offsets.length > 0) {
      facts
          .gapsAround(first + offsets[0] - 1, last + offsets[offsets.length - 1] + 1)
          .forEach(gap -> add(gap, offsets));
    }
    facts.relevant().forEach(stretch -> add(stretch, offsets));
    add(facts.heard(), offsets);
    facts.late().forEach(late -> add(late.through(), offsets));
    Arrays.stream(assumed.barriers()).forEach(barrier -> add(barrier, offsets));
  }

  private void add(Stretch stretch, long[] offsets) {
    add(stretch.from(), offsets);
    add(stretch.to(), offsets);
  }

  void add(long fact, long[] offsets) {
    // The offsets ascend, so the epochs descend, and none need be added twice.
    long unseen = last;
    for (int i = 0; i < offsets.length && unseen >= first && epochs.size() <= last - first; i++) {
      unseen = Math.min(unseen, fact - offsets[i] + 1);
      while (unseen >= Math.max(first, fact - offsets[i] - 1)) {
        epochs.add(unseen--);
      }
    }
  }

  long[] ascending() {
    return epochs.longStream().sorted().toArray();
  }

  Signal signal(LongUnaryOperator valueAt) {
    Signal signal = new Signal(first, last);
    long previous = first;
    long before = 0;
    for (long epoch : ascending()) {
      long value = valueAt.applyAsLong(epoch);
      connect(signal, previous, before, epoch, value, valueAt);
      previous = epoch;
      before = value;
    }
    return signal;
  }

  /** Halves the way between two samples until it is a straight line. */
  private static void connect(
      Signal signal, long from, long start, long to, long end, LongUnaryOperator valueAt) {
    if (to - from <= 1 || start == end) {
      signal.set(to, end, 0);
    } else if (Math.abs(end - start) == to - from) {
      signal.set(from, start, Long.signum(end - start));
      signal.set(to, end, 0);
    } else {
      long middle = from + (to - from) / 2;
      long value = valueAt.applyAsLong(middle);
      connect(signal, from, start, middle, value, valueAt);
      connect(signal, middle, value, to, end, valueAt);
    }
  }
}
