package obligo.backtest;

import obligo.engine.catchup.CatchUpLimits;
import obligo.engine.heap.ProcessHeap;

/**
 * What a simulated monitor may spend.
 *
 * @param heap that of its process, which other monitors may share
 * @param workAStep in units of some ten nanoseconds: about one comparison of two events
 */
public record Budget(ProcessHeap heap, long workAStep) {
  /** That of a process with the smallest heap that is chosen by default. */
  public static final Budget DEFAULT = forHeap(3L << 30);

  /** For a monitor that has a process to itself. */
  public Budget(long heapBytes, long workAStep) {
    this(new ProcessHeap(heapBytes, 1), workAStep);
  }

  public static Budget forHeap(long heapBytes) {
    return new Budget(heapBytes, 1_000_000);
  }

  /** The same for a monitor that shares its process, where it now counts as running. */
  public Budget drawingOn(ProcessHeap shared) {
    var _ = shared.open();
    return new Budget(shared, workAStep);
  }

  public long heapBytes() {
    return heap.bytes();
  }

  /** The rooms that a process with this heap would give, and steps in proportion to its work. */
  CatchUpLimits limits() {
    CatchUpLimits usual = CatchUpLimits.USUAL;
    CatchUpLimits sized = heapBytes() < DEFAULT.heapBytes() ? CatchUpLimits.of(heap) : usual;
    double share = Math.min(1, (double) workAStep / DEFAULT.workAStep);
    return sized.withWorkAStep(
        Math.max(CatchUpLimits.TINY.workAStep(), (int) (share * usual.workAStep())));
  }
}
