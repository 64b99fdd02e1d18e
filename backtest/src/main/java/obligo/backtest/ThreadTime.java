package obligo.backtest;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** A clock that stands still while its thread waits for a core or for the collector. */
final class ThreadTime {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private ThreadTime() {}

  static long nanos() {
    return THREADS.getCurrentThreadCpuTime();
  }
}
