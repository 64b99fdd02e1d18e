package obligo.node.host;

import java.lang.ref.WeakReference;
import java.util.function.LongSupplier;
import obligo.engine.Monitor;
import obligo.engine.MonitorStatus;
import org.jspecify.annotations.Nullable;

/**
 * Keeps those who watch a monitor from taking its time. To count what its instances wait for is
 * slowest when it is furthest behind, so a slow count is told again for a while.
 */
final class PacedStatus {
  private static final long SLOW_MS = 25;

  /** Slow counts take about one part in so many of the monitor's time. */
  private static final int PARTS = 20;

  /** A count may only seem slow, since its process was paused. */
  private static final long LONGEST_KEPT_MS = 30_000;

  private final LongSupplier clockMs;
  private WeakReference<Monitor> counted = new WeakReference<>(null);
  private @Nullable MonitorStatus slow;
  private long keptUntilMs;

  PacedStatus(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** Call it on the monitor's thread. All but the waits and costly rules is always fresh. */
  synchronized MonitorStatus of(Monitor monitor) {
    long beganMs = clockMs.getAsLong();
    if (slow != null && counted.refersTo(monitor) && beganMs < keptUntilMs) {
      MonitorStatus brief = monitor.briefStatus();
      // Once half of the instances have ended, the count would mislead, and a new one is cheaper.
      if (2 * brief.openInstances() > slow.openInstances()) {
        return brief.withWaitsOf(slow);
      }
    }
    MonitorStatus status = monitor.status();
    long tookMs = clockMs.getAsLong() - beganMs;
    slow = tookMs >= SLOW_MS ? status : null;
    counted = new WeakReference<>(monitor);
    keptUntilMs = beganMs + Math.min(PARTS * tookMs, tookMs + LONGEST_KEPT_MS);
    return status;
  }
}
