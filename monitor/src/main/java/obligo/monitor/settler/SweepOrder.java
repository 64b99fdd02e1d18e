package obligo.monitor.settler;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The watches that need the journal, in the order in which {@link Backfill} serves them. A
 * <b>sweep</b> goes upwards through the epochs. A watch that comes when the sweep has passed its
 * first epoch waits for the next one. So do all that come after it, or they could keep a sweep
 * going for ever.
 */
final class SweepOrder {
  private static final int LEFT_OUT = -1;

  private final Queue<Watch> sweep =
      new PriorityQueue<>(Comparator.comparingLong(watch -> watch.cursor));
  private final Waiters nextSweep = new Waiters();
  private int number = 1;
  private long position;

  boolean isEmpty() {
    return sweep.isEmpty() && nextSweep.isEmpty();
  }

  void add(Watch watch) {
    if (watch.sweep == LEFT_OUT) {
      watch.sweep = 0;
      nextSweep.add(watch);
    } else if (watch.sweep == number || (watch.cursor >= position && nextSweep.isEmpty())) {
      watch.sweep = number;
      sweep.add(watch);
    } else {
      nextSweep.add(watch);
    }
  }

  /** When this watch is added again, it will not hold up those that are being swept. */
  static void leaveOut(Watch watch) {
    watch.sweep = LEFT_OUT;
  }

  /** Takes the watch at whose cursor the next chunk begins. There must be one. */
  Watch takeFirst() {
    if (sweep.isEmpty()) {
      number++;
      position = 0;
      nextSweep.takeAll().forEach(this::add);
    }
    Watch first = sweep.remove();
    position = first.cursor;
    return first;
  }

  /** Takes the next watch of this sweep, unless its cursor is beyond an epoch. */
  @Nullable Watch takeUpTo(long epoch) {
    return !sweep.isEmpty() && sweep.element().cursor <= epoch ? sweep.remove() : null;
  }
}
