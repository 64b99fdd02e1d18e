package obligo.node;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Measures memory in a way that depends on neither the collector nor other threads. */
public final class Allocation {
  private Allocation() {}

  /** The bytes that this thread allocates while it does the work. */
  public static long of(Runnable work) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    work.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }
}
